"""One version as a single HTML file, which loads nothing and runs no script."""

from base64 import b64encode
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from html import escape
from importlib.resources import files

from rich.filesize import decimal

from farspan.client.model import Model
from farspan.client.scoring import Scored
from farspan.report import charts
from farspan.specs import RoundTimes
from farspan.versions import gate
from farspan.versions.api import Manifest, VersionSummary

_COMPONENTS_SHOWN = 20  # the rest are folded away
_POLICY = "default-src 'none'; img-src data:; style-src 'unsafe-inline'"


def render(model: Model, top: int = 8, history: Sequence[VersionSummary] = ()) -> str:
    """The report, with the `top` items of each component. Reads the whole version once.

    With the model's `history` at the site, it also says whether readers get this version.
    """
    manifest, solution = model.manifest, model.manifest.solution
    title = escape(f"{model.name}, version {model.version}")
    variance = {
        "Scree plot": charts.scree(solution),
        "Captured variance": charts.cumulative(solution),
    }
    sections = {
        "Variance": _figures(variance),
        "Convergence": _convergence(manifest),
        "Drift": _drift(manifest),
        "Bytes per link": _links(manifest.link_bytes),
        "Time": _timeline(manifest),
        "Snapshot": _snapshot(manifest),
        "Top items per component": _top_items(model, top),
    }
    body = "\n".join(f"<h2>{name}</h2>\n{html}" for name, html in sections.items() if html)
    origin = (
        f"Job {manifest.job} on dataset {manifest.model.dataset}, with rows up to "
        f"{_moment(manifest.cutoff_us)}. Method {manifest.settings.method}, seed "
        f"{manifest.settings.seed}, {'centred' if manifest.settings.centre else 'not centred'}, "
        f"weighting {manifest.model.weighting}."
    )
    return f"""<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="{_POLICY}">
<title>{title}</title>
<style>{(files(__package__) / "report.css").read_text()}</style>
</head>
<body>
<h1>{title}</h1>
<p>{escape(origin)}</p>
{_standing(manifest, history)}
{_facts(model)}
{body}
</body>
</html>
"""


_SHARES = (
    "What is still to gain, and the privacy cost, are estimated shares of the variance that exact "
    "PCA would capture with as many components. They are not shares of the rows or the items."
)
_DRIFT = (
    "Drift is the largest change of variance along any direction, over the first variance of the "
    "earlier version. Components that only swap places have large angles, but add little drift."
)
_NOISY = (
    "Each round's figure includes the privacy noise, so it may rise. Only the last was checked, "
    "and a round that seems better than the last is drawn level with it."
)
_TIMES = (
    "Each phase's seconds are split by what the job was waiting for, as on the status page. "
    "Replay is time that was lost to a failure, and no link is time without a connection to a site."
)


def _moment(time_us: int) -> str:
    return f"{datetime.fromtimestamp(time_us / 1e6, UTC):%Y-%m-%d %H:%M:%S} UTC"


def _standing(manifest: Manifest, history: Sequence[VersionSummary]) -> str:
    """Whether readers get the version, and what an admin should know before they do."""
    own = next((each for each in history if each.version == manifest.version), None)
    latest = next((each.version for each in history if each.latest), None)
    notices = []
    if own and own.rolled_back:
        notices.append("An admin has rolled this version back.")
    elif own and own.held_back:
        notices.append(f"This version is held back: {'; '.join(own.held_back)}.")
    told = own.held_back if own and not own.rolled_back else []
    if odd := [x for x in gate.past_limits(manifest) + gate.oddities(manifest) if x not in told]:
        notices.append(f"This version is unusual: {'; '.join(odd)}.")
    served = f"When this report was made, the site's readers got version {latest}."
    text = "<br>".join(map(escape, notices + [served] * (latest is not None)))
    return f'<p class="notice">{text}</p>' if notices else text and f"<p>{text}</p>"


def _facts(model: Model) -> str:
    manifest, solution = model.manifest, model.manifest.solution
    quality, unknown = solution.quality, "not yet known"
    facts = {
        "Rows": f"{solution.rows:,}",
        "Items": f"{solution.columns:,}",
        "Entries": f"{solution.entries:,}",
        "Components": f"{solution.k}",
        "Variance captured": f"{model.explained_variance_ratio_.sum():.2%}",
        "Still to gain by more rounds": _share(quality.missed_estimate),
        "Privacy cost": _share(quality.privacy_cost + quality.shield_cost),
        "Rounds": f"{solution.rounds}",
        "Submit to readable": unknown if manifest.seconds is None else f"{manifest.seconds:,.1f} s",
        "Between sites": unknown if manifest.wan_bytes is None else decimal(manifest.wan_bytes),
    }
    words = _SHARES
    if quality.exposure is not None:
        own = manifest.settings.max_privacy_cost
        facts["Accepted cost"] = _share(manifest.model.max_privacy_cost if own is None else own)
        facts["Part that noise may hide"] = _share(quality.unseen_cost)
        facts["Exposure"] = f"{quality.exposure:.3g}"
    if solution.secure:
        facts["Sums between sites"] = "all masked"
    if solution.privacy:
        facts["Row bound"] = f"{solution.privacy.row_bound:.3g}"
        facts["Epsilon"] = f"{solution.privacy.epsilon:,.1f}"
        words += f" {solution.privacy}"
    if manifest.total_privacy:
        words += f" With all jobs before it, that is {manifest.total_privacy}."
    if quality.resolved_items is not None:
        facts["Items above the noise"] = f"{quality.resolved_items:.1%}"
        facts["Their share of entries"] = _share(quality.resolved_entries, 1)
    cells = (f"<div><dt>{name}</dt><dd>{value}</dd></div>" for name, value in facts.items())
    return f"<dl>{''.join(cells)}</dl><p>{words}</p>"


def _share(share: float | None, decimals: int = 3) -> str:
    return "not measured" if share is None else f"{share:.{decimals}%}"


def _convergence(manifest: Manifest) -> str:
    quality = manifest.solution.quality
    figures, missed = {}, quality.missed_in_all
    if len(quality.history) > 1 and missed is not None:
        chart = charts.convergence(
            quality.history, missed, quality.most_missed(manifest.settings.loss)
        )
        figures["Progress by round"] = chart
    if quality.residuals:
        figures["Residuals"] = charts.residuals(manifest.solution)
    if not figures:
        return "<p>This job measured no progress or residuals.</p>"
    is_noisy = quality.exposure is not None and len(quality.history) > 1
    return _figures(figures) + f"<p>{_NOISY}</p>" * is_noisy


def _drift(manifest: Manifest) -> str:
    if manifest.parent is None:
        return ""
    model, solution = manifest.model, manifest.solution
    drift = "not measured" if manifest.drift is None else f"{manifest.drift:.3g}"
    if manifest.drift is None and solution.most_drift:
        drift += f", at most {solution.most_drift:.3g}"
    rows = [["Drift", drift, "none" if model.max_drift is None else f"{model.max_drift:g}"]]
    limit = "none" if model.max_row_change is None else f"{100 * model.max_row_change:g}%"
    for site, change in sorted(manifest.row_changes.items()):
        rows.append([escape(f"Rows at site {site}" if site else "Rows"), f"{change:+.1%}", limit])
    html = _table([f"Since version {manifest.parent}", "Change", "Limit"], rows)
    html += f"<p>{_DRIFT}</p>"
    if radians := solution.drift_radians:
        html += _figures({f"Angles to version {manifest.parent}": charts.drift(radians)})
    return html


def _links(link_bytes: Mapping[str, Mapping[str, int]]) -> str:
    sites = sorted({*link_bytes, *(site for sent in link_bytes.values() for site in sent)})
    rows = []
    for sender in sites:
        sent = link_bytes.get(sender, {})
        cells = (decimal(sent[site]) if site in sent else "" for site in sites)
        rows.append([escape(sender), *cells, f"<b>{decimal(sum(sent.values()))}</b>"])
    return _table(["From / to", *sites, "All"], rows)


def _timeline(manifest: Manifest) -> str:
    parts: list[str] = []
    for site, phases in sorted(manifest.timeline.items()):
        waits = [_waits_s(phase) for phase in phases]
        groups = sorted({group for waited_s in waits for group in waited_s})
        header, rows = ["Phase", "Seconds", *map(str.capitalize, groups), "Sent"], []
        for p, waited_s in zip(phases, waits, strict=True):
            times_s = (p.wall_s, *(waited_s.get(group, 0) for group in groups))
            rows.append([escape(p.name), *(f"{s:.2f}" for s in times_s), decimal(p.sent_bytes)])
        role = " (coordinator)" if site == manifest.coordinator else ""
        summary = f"{site}{role}: {sum(p.wall_s for p in phases):.1f} s"
        parts.append(_folded(summary, _table(header, rows), unfolded=not parts))
    return f"<p>{_TIMES}</p>{''.join(parts)}" if parts else ""


def _waits_s(phase: RoundTimes) -> dict[str, float]:
    """By group. The keys of a critical path are "GROUP" or "GROUP: detail"."""
    waits_s = defaultdict[str, float](float)
    for kind, seconds in phase.critical_path_s.items():
        waits_s[kind.partition(": ")[0]] += seconds
    return waits_s


def _snapshot(manifest: Manifest) -> str:
    rows = [
        [
            escape(site),
            _moment(cut.cutoff_us)
            + " (previous cut kept)" * (site in manifest.kept_previous_cut)
            + " (empty night)" * (site in manifest.empty_sites),
            str(cut.index),
        ]
        for site, cut in sorted(manifest.cuts.items())
    ]
    rows += [[escape(site), "absent: none of its rows", ""] for site in manifest.absent_sites]
    return _table(["Site", "Cutoff", "Site log entry"], rows)


def _top_items(model: Model, top: int) -> str:
    header = ["Component", "Share", "Largest loadings"]
    pairs = zip(model.explained_variance_ratio_, model.top_items(top), strict=True)
    rows = [
        [str(number), f"{share:.2%}", " ".join(map(_item, items))]
        for number, (share, items) in enumerate(pairs, 1)
    ]
    html = _table(header, rows[:_COMPONENTS_SHOWN])
    if rest := rows[_COMPONENTS_SHOWN:]:
        html += _folded(f"The other {len(rest)}", _table(header, rest))
    return f'<div class="items">{html}</div>'


def _item(scored: Scored) -> str:
    kind = "item negative" if scored.score < 0 else "item"
    name = escape(str(scored.item))
    return f'<span class="{kind}"><bdi>{name}</bdi> <small>{scored.score:+.3f}</small></span>'


def _figures(svg_by_caption: Mapping[str, str]) -> str:
    figures = (
        f'<figure><figcaption>{caption}</figcaption><img alt="{caption}" '
        f'src="data:image/svg+xml;base64,{b64encode(svg.encode()).decode()}"></figure>'
        for caption, svg in svg_by_caption.items()
    )
    return f'<div class="charts">{"".join(figures)}</div>'


def _table(header: Iterable[str], html_rows: Sequence[Sequence[str]]) -> str:
    """Nothing if there are no rows. The header is text, and the cells are HTML."""
    head = "".join(f"<th>{escape(name)}</th>" for name in header)
    body = "\n".join(f"<tr>{''.join(f'<td>{cell}</td>' for cell in row)}</tr>" for row in html_rows)
    return body and f'<div class="scroll"><table><tr>{head}</tr>\n{body}</table></div>'


def _folded(summary: str, html: str, unfolded: bool = False) -> str:
    return f"<details{' open' * unfolded}><summary>{escape(summary)}</summary>{html}</details>"
