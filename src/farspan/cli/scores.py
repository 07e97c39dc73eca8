"""`farspan score`, `rows lookup`, `rows outliers` and `version evaluate`: your site's own rows."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from farspan.cli.common import JsonOption, ProfileOption, connect, one_line, show, table
from farspan.cli.progress import Steps
from farspan.cli.rows import rows
from farspan.cli.versions import AxesOption, VersionOption, versions
from farspan.scores.api import OUTLIER_ANOMALY

if TYPE_CHECKING:
    from farspan.client.scores import OnProgress, ScoresClient

app = typer.Typer()

CurrentOption = Annotated[
    bool, typer.Option("--current", help="Take the rows of now, not those of the version.")
]
TopOption = Annotated[int, typer.Option(help="Also pick this many unseen items for each user.")]


@app.command()
def score(
    model: str,
    out: Annotated[str, typer.Option(help="The folder to write, or a URL such as s3://b/scores.")],
    version: VersionOption = None,
    top: TopOption = 0,
    aligned_to: AxesOption = None,
    current: CurrentOption = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the scores and anomaly of each of your site's rows as Parquet. A rerun resumes."""
    from farspan.inputs.files import shown

    with _progress() as on_progress:
        written = _client(profile).write(
            model,
            out,
            version=version,
            top=top,
            aligned_to=aligned_to,
            current=current,
            on_progress=on_progress,
        )
    text = f"wrote {written.rows:,} rows by version {written.version} of {model} to {shown(out)}"
    show({**written._asdict(), "out": shown(out)}, as_json, text)


@rows.command()
def lookup(
    model: str,
    keys: list[str],
    version: VersionOption = None,
    top: TopOption = 0,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print the scores and picks of some users' current rows."""
    found = _client(profile).lookup(model, keys, top=top, version=version)
    lines: list[list[object]] = [
        [
            one_line(key),
            " ".join(f"{x:.6g}" for x in row.scores) if row else "no row at this site",
            one_line(", ".join(map(str, row.picks))) if row else "",
        ]
        for key, row in zip(keys, found.rows, strict=True)
    ]
    show(found, as_json, table(["key", "scores", "picks" * bool(top)], lines))


@rows.command()
def outliers(
    model: str,
    above: Annotated[float, typer.Option(help="The least anomaly to list.")] = OUTLIER_ANOMALY,
    limit: Annotated[int, typer.Option("--limit", "-n", help="The most rows to list.")] = 100,
    quarantine: Annotated[
        bool, typer.Option("--quarantine", help="Leave the listed rows out of later jobs.")
    ] = False,
    version: VersionOption = None,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """List your site's most unusual rows, each with the reason."""
    with _progress() as on_progress:
        found = _client(profile).outliers(
            model,
            version=version,
            above=above,
            limit=limit,
            quarantine=quarantine,
            on_progress=on_progress,
        )
    lines: list[list[object]] = [[one_line(o.key), f"{o.anomaly:.1f}", o.reason] for o in found]
    text = table(["key", "anomaly", "reason"], lines)
    if quarantine:
        text += "\nThese rows are quarantined; `farspan rows quarantine --lift` lets one back in."
    show(found, as_json, text if found else f"no row has an anomaly of {above:g} or more")


@versions.command()
def evaluate(
    model: str,
    ks: Annotated[
        list[int] | None,
        typer.Option("-k", help="May be repeated. Default: the model's k, its halves, and 0."),
    ] = None,
    top: Annotated[int, typer.Option(help="The picks among which hidden items are sought.")] = 10,
    sample: Annotated[int, typer.Option("--rows", help="How many rows to try.")] = 10_000,
    version: VersionOption = None,
    current: CurrentOption = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print the held-out recall and variance of your site's rows for several k, with no job."""
    found = _client(profile).evaluate(
        model, ks or (), version=version, top=top, rows=sample, current=current
    )
    lines: list[list[object]] = [
        [k, *("unknown" if share is None else f"{share:.2%}" for share in shares)]
        for k, *shares in found.trials
    ]
    text = table(["k", f"recall@{top}", "variance"], lines)
    text += f"\nversion {found.version} of {model}, on {found.rows:,} of this site's rows"
    show({**found._asdict(), "trials": [each._asdict() for each in found.trials]}, as_json, text)


@contextmanager
def _progress() -> Iterator["OnProgress"]:
    """At most twenty lines in a log."""
    with Steps() as steps:
        yield lambda done, parts: steps.show("scoring", done / parts, f"{20 * done // parts * 5}%")


def _client(profile: Path | None) -> "ScoresClient":
    from farspan.client.scores import ScoresClient

    return ScoresClient(connect(profile))
