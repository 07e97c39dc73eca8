"""`farspan fit`: principal components of some files, each at a simulated site of its own."""

import gc
import os
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer
from msgspec.structs import replace
from typer import Argument, Option

from farspan.cli.common import JsonOption, note, show
from farspan.cli.fit_trials import Trials, run_trials
from farspan.cli.options import (
    ROW_BOUND_HELP,
    ReadingOptions,
    SolverOptions,
    WeightingOptions,
    checked,
    grouped,
    parse_bytes,
)
from farspan.cli.progress import Steps
from farspan.cli.signals import ended_by_signals
from farspan.cli.sim import ShapeOptions, running
from farspan.config import MIN_NODES
from farspan.disk import check_local, writing_to
from farspan.errors import BadInput, Refused, Unfinished
from farspan.inputs.options import ReadOptions
from farspan.jobs.api import JobRequest
from farspan.sim.processes import Nodes
from farspan.sim.wan import SITE_NAMES
from farspan.specs import MAX_COLUMNS, NOISY, ModelSpec, Privacy, Weighting, check_secure_sites
from farspan.units import describe_bytes

if TYPE_CHECKING:
    from farspan.client.model import Model
    from farspan.sim.fitting import Fitted, Inputs

NAME = "fit"  # of the dataset and the model

app = typer.Typer()


def _unused(folder: Path | None) -> Path | None:
    if folder is not None and folder.exists() and (folder.is_file() or any(folder.iterdir())):
        raise BadInput(f"--folder must be new or empty, but {folder} is in use")
    return folder


NewFolder = Annotated[
    Path | None,
    Option(help="A new folder in which to keep the nodes' logs and data.", callback=_unused),
]


@app.command("fit")
@grouped
def fit_files(
    *,
    files: Annotated[list[str], Argument(help="One file, folder or URL for each site.")],
    k: Annotated[int, Option("-k", help="The number of components.")],
    out: Annotated[Path | None, Option(metavar="DIR", help="Where to write the result.")] = None,
    evaluate: Annotated[
        bool, Option("--evaluate", help="Compare weightings and ks by recall. --out is optional.")
    ] = False,
    settings: SolverOptions,
    weighting: WeightingOptions,
    row_bound: Annotated[float | None, Option(metavar="LENGTH", help=ROW_BOUND_HELP)] = None,
    coordinator: Annotated[
        str | None,
        Option(help="The site that solves the small matrices: a name, or a position from 1."),
    ] = None,
    cap: Annotated[
        str | None, Option(metavar="SIZE", help="Refuse to send more between sites, as in 500MB.")
    ] = None,
    shape: ShapeOptions,
    workers: Annotated[
        int | None,
        Option(min=1, help="Processes, without nodes. Default: one for every four cores."),
    ] = None,
    folder: NewFolder = None,
    columns: Annotated[
        int | None,
        Option(min=1, max=MAX_COLUMNS, help="The number of columns, if items are numbers."),
    ] = None,
    reading: ReadingOptions,
    as_json: JsonOption = False,
) -> None:
    """Compute the principal components of some files.

    Each file or folder is a simulated site. By default this starts no nodes. With --wan, --mbit,
    --uplink, --nodes, --zones, --copies, --memory or --folder, it starts a federation of real
    nodes, whose result is identical bit for bit.
    """
    if len(files) > len(SITE_NAMES):
        raise BadInput(
            f"there are {len(files)} files, but a federation has {len(SITE_NAMES)} sites at most"
        )
    sites, shape = (
        SITE_NAMES[: len(files)],
        {"policy": "private" if "epsilon" in shape else "open"} | shape,
    )
    if shape["policy"] == "secure":
        check_secure_sites(len(sites))
    if row_bound is not None and shape["policy"] not in NOISY:
        raise BadInput(
            "--row-bound needs --policy private; to clip rows without noise, use --row-norm clip"
        )
    model = checked(
        ModelSpec, name=NAME, dataset=NAME, k=k, weighting=weighting, row_bound=row_bound
    )
    request = checked(
        JobRequest,
        model=NAME,
        settings=settings,
        coordinator=_site(coordinator, sites) if coordinator else None,
        cap_bytes=parse_bytes(cap) if cap else None,
    )
    if out is not None:
        _check_writable(out)
    elif not evaluate:
        raise BadInput("pass --out DIR for the result, or --evaluate to compare settings")
    on_nodes = folder is not None or not shape.keys() <= {"policy", "epsilon", "threads"}
    if on_nodes and workers not in (None, 1):
        raise BadInput("--workers is for a fit without nodes; use --nodes for more processes")
    with Steps(quiet=as_json) as steps, ExitStack() as stack:
        if on_nodes and out:
            shape["nursery"] = stack.enter_context(closing(Nodes()))
        with ended_by_signals():
            inputs = _read(files, k, columns, reading, steps)
        if out:
            _check_replaceable(out, inputs, model)
        trials = _evaluated(inputs, model, request, shape, workers, steps) if evaluate else None
        try:
            if out is None:
                manifest = {}
            elif on_nodes:
                manifest = fit_and_export(inputs, model, request, shape, folder, out, steps)
            else:
                manifest = _fit_here(inputs, model, request, shape, workers, out, steps)
        except Refused as error:
            raise Refused(_for_one_owner(str(error), sites, files)) from None
    texts = [summary(manifest), f"The result is in {out}."] if out else []
    if trials:
        manifest, texts = (
            manifest | {"evaluation": trials},
            [f"{trials}" + "\n" * bool(out), *texts],
        )
    show(manifest, as_json, "\n".join(texts))


def _read(
    files: list[str], k: int, columns: int | None, reading: ReadOptions, steps: Steps
) -> "Inputs":
    from farspan.inputs.sources import open_sources, readings
    from farspan.sim.fitting import read_inputs

    steps.show("reading", 0.0)
    try:
        sources = [open_sources(file, reading) for file in files]
        for line in readings([source for site in sources for source in site]):
            note(line)
        inputs = read_inputs(sources, k, columns, reading.index_base)
    except Unfinished as error:  # no scheduler runs this again
        raise BadInput(str(error)) from None
    steps.show("reading", 1.0, inputs.columns.describe())
    return inputs


def fit_and_export(
    inputs: "Inputs",
    model: ModelSpec,
    request: JobRequest,
    shape: dict[str, Any],
    folder: Path | None,
    out: Path,
    steps: Steps,
) -> dict[str, Any]:
    """Run the job on a federation of its own, write the result, and return its manifest."""
    from farspan.sim.fit import fit

    sites, nodes = len(inputs.sites), shape.get("nodes", MIN_NODES)
    words = f"{sites} sites of {nodes} nodes (the first start compiles kernels)"
    steps.show("starting", 0.0, words)
    shape = {"policy": "private", "rehearsal_seed": request.settings.seed} | shape
    with running(folder, sites, shape) as federation:
        steps.show("starting", 1.0, words)
        fitted = fit(federation, inputs, model, request, steps.show)
        return _export(fitted, str(shape["policy"]), out)


def _evaluated(
    inputs: "Inputs",
    model: ModelSpec,
    request: JobRequest,
    shape: dict[str, Any],
    workers: int | None,
    steps: Steps,
) -> Trials:
    """Always without nodes. Recall shows what privacy costs, so no cost is refused."""
    settings = replace(request.settings, max_privacy_cost=1)
    request = replace(request, settings=settings, cap_bytes=None)

    def fit(shown: "Inputs", weighting: Weighting) -> "Model":
        bound = model.row_bound if weighting == model.weighting else None
        spec = replace(model, weighting=weighting, row_bound=bound)
        with _fitted_here(shown, spec, request, shape, workers, Steps(quiet=True)) as fitted:
            return fitted.model

    return run_trials(inputs, model.k, model.weighting, fit, steps)


def _fit_here(
    inputs: "Inputs",
    model: ModelSpec,
    request: JobRequest,
    shape: dict[str, Any],
    workers: int | None,
    out: Path,
    steps: Steps,
) -> dict[str, Any]:
    with _fitted_here(inputs, model, request, shape, workers, steps) as fitted:
        return _export(fitted, shape["policy"], out)


@contextmanager
def _fitted_here(
    inputs: "Inputs",
    model: ModelSpec,
    request: JobRequest,
    shape: dict[str, Any],
    workers: int | None,
    steps: Steps,
) -> Iterator["Fitted"]:
    from farspan.sim.local_fit import fit

    gc.collect()  # or an earlier trial's rows, which lie in cycles, would be frozen for good
    gc.freeze()
    policy, threads = shape["policy"], shape.get("threads")
    with ended_by_signals() as defer_signals, ExitStack() as stack:
        try:
            scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="farspan-")))
            yield fit(
                inputs,
                model,
                request,
                policy,
                threads,
                workers,
                scratch,
                steps.show,
                shape.get("epsilon"),
            )
        finally:
            defer_signals()


def _export(fitted: "Fitted", policy: str, out: Path) -> dict[str, Any]:
    from farspan.client.export import export

    with fitted.model:
        export(fitted.model, out, "npy", fitted.account | {"policy": policy})
    return msgspec.json.decode((out / "manifest.json").read_bytes(), type=dict[str, Any])


def summary(manifest: dict[str, Any]) -> str:
    """A few lines on a result's size, quality and cost."""
    k, quality, wan_bytes = manifest["k"], manifest["quality"], manifest["wan_bytes"]
    share = sum(manifest["explained_variance"]) / (manifest["total_variance"] or 1)
    missed = quality["missed_estimate"]
    short = "an unknown share" if missed is None else f"an estimated {missed:.3%}"
    lines = [
        f"{k} components of {manifest['rows']:,} rows x {manifest['columns']:,} columns explain "
        f"{share:.2%} of the variance, {short} short of the best.",
        f"{manifest['rounds']} rounds took {manifest['seconds']:.1f} s from submission to readable "
        "at every site.",
    ]
    if peers := len(manifest["sites"]) - 1:
        bits = wan_bytes * 8 / (peers * manifest["columns"] * k)
        lines.append(
            f"{describe_bytes(wan_bytes)} crossed between sites: "
            f"{bits:.1f} bits per entry of the components."
        )
    if manifest["policy"] == "open":
        lines.append("The policy was open: --policy private rehearses a deployment's privacy.")
    elif manifest["policy"] == "secure":
        lines.append("Every sum was masked, and had no noise. Exact totals can reveal rows.")
    else:
        lines.append(f"The privacy cost is about {quality['privacy_cost']:.3%} of the variance.")
    if manifest["privacy"]:
        lines.append(str(msgspec.convert(manifest["privacy"], Privacy)))
    return "\n".join(lines)


def _check_writable(out: Path) -> None:
    """Before the job rather than after it, and without making the folder."""
    check_local(out)
    nearest = next(path for path in (out, *out.absolute().parents) if os.path.exists(path))
    try:
        tempfile.TemporaryFile(dir=nearest).close()
    except OSError as error:
        raise BadInput(f"cannot write the result to the folder {out}: {error.strerror}") from None


def _check_replaceable(out: Path, inputs: "Inputs", model: ModelSpec) -> None:
    """Before the job, as far as the result's files are known by then."""
    from farspan.client.own_files import NPY_FILES, check_replaceable

    more = {
        "items.json": inputs.columns.items is not None,
        "idf.npy": model.weighting.counts_items,
        "weight.npy": bool(model.weighting.powers[1]),
    }
    with writing_to(out):
        check_replaceable(out, [*NPY_FILES, *filter(more.get, more)])


def _for_one_owner(refusal: str, sites: Sequence[str], files: Sequence[str]) -> str:
    """Sites word a refusal for each other. Whoever runs `fit` has their files."""
    from farspan.inputs.files import shown

    named = [
        f"{site} holds {shown(file)}"
        for site, file in zip(sites, files, strict=True)
        if site in refusal
    ]
    return f"{refusal} ({'; '.join(named)})" if named else refusal


def _site(choice: str, sites: Sequence[str]) -> str:
    by_position = {str(position): site for position, site in enumerate(sites, 1)}
    if (site := by_position.get(choice, choice)) not in sites:
        raise BadInput(
            f"the coordinator is {choice!r}; it must be from 1 to {len(sites)}, "
            f"or one of {', '.join(sites)}"
        )
    return site
