"""One job from start to finish on a simulated federation, through the ordinary clients."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeAlias

from farspan.client.jobs import JobsClient
from farspan.client.loading import save
from farspan.client.model import Model
from farspan.client.rows import RowsClient
from farspan.client.site import Client
from farspan.errors import BadInput, Refused
from farspan.inputs.columns import Columns, agree_on_columns
from farspan.inputs.entries import Source
from farspan.inputs.staging import Staged
from farspan.jobs.api import JobRequest, JobStatus
from farspan.sim.federation import Federation
from farspan.specs import MAX_COLUMNS, ModelSpec

READERS = 3

Show: TypeAlias = Callable[[str, float, str], None]
"""Is told a step's name, the share of it that is done, and a few words."""


class Inputs(NamedTuple):
    """Each site's rows, checked, on columns that all agree on."""

    columns: Columns
    sites: list[Staged]


class Fitted(NamedTuple):
    model: Model  # readable for as long as the federation runs
    account: dict[str, object]  # what the job took, for the result's manifest


def read_inputs(
    sites: Sequence[Sequence[Source]], k: int, count: int | None, base: int | None
) -> Inputs:
    """Check every site's files. `count` and `base` are as for `agree_on_columns`."""
    columns = agree_on_columns([source for site in sites for source in site], count, base)
    if columns.count > MAX_COLUMNS:
        raise BadInput(f"the files have {columns.count} columns; the limit is {MAX_COLUMNS}")
    with ThreadPoolExecutor(READERS) as pool:
        staged = list(pool.map(lambda sources: Staged(sources, columns), sites))
    if k > columns.count:
        raise BadInput(f"k is {k}, but the files have only {columns.count} columns")
    return Inputs(columns, staged)


def fit(
    federation: Federation, inputs: Inputs, model: ModelSpec, request: JobRequest, show: Show
) -> Fitted:
    """Declare the model at the first site, load every site, run the job, and read at the last."""
    sites = federation.sites
    owner = RowsClient(federation.connect(sites[0]))
    jobs = JobsClient(federation.connect(sites[0], "submitter"))
    show("loading", 0.0, "")
    if inputs.columns.items is None:
        owner.create_dataset(model.dataset, columns=inputs.columns.count)
    else:
        owner.create_dataset(model.dataset, items=inputs.columns.items)
    JobsClient(federation.connect(sites[0])).create_model(model)
    jobs.wait_declared(model.name)

    loaders = [RowsClient(federation.connect(site, "loader")) for site in sites]
    with ThreadPoolExecutor(len(sites)) as pool:
        loads = list(pool.map(save, loaders, [model.dataset] * len(sites), inputs.sites))
    rows, entries = sum(load.rows for load in loads), sum(load.entries for load in loads)
    show("loading", 1.0, f"{rows:,} rows, {inputs.columns.count:,} columns, {entries:,} entries")

    def watch(status: JobStatus) -> None:
        federation.link_bytes()  # raises if the links' process is gone, rather than wait a day
        if progress := status.progress:
            share = progress.round / (max(progress.rounds_estimate, progress.round) + 1)
            words = f"round {progress.round}" if progress.phase == "round" else progress.phase
            if progress.phase == "round" and progress.missed_estimate is not None:
                words += f", from about {progress.missed_estimate:.3%} short of the best"
            show("solving", share, words)

    bytes_before = sum(federation.link_bytes().values())
    try:
        status = jobs.wait(jobs.submit(request).job, on_status=watch)
    except Refused as error:  # whoever runs this is every site's operator, and may see its keys
        blocking = [
            f". The row at {site} has the key {row.key!r}"
            for site in sites
            for row in RowsClient(federation.connect(site)).blocking_rows(model.dataset)
        ]
        raise Refused(str(error) + "".join(blocking)) from None
    counted = sum(federation.link_bytes().values()) - bytes_before
    show("solving", 1.0, "committed at every site")
    timeline = {}
    for site in sites:  # each keeps only its own
        with Client(federation.connect(site, "reader")).model(model.name, status.version) as copy:
            timeline.update(copy.manifest.timeline)
    account: dict[str, object] = {
        "sites": sites,
        "seconds": status.seconds,
        "wan_bytes": status.wan_bytes,
        "link_bytes": status.link_bytes,
        "wan_bytes_counted_by_links": counted,
        "timeline": timeline,
    }
    reader = Client(federation.connect(sites[-1], "reader"))
    return Fitted(reader.model(model.name, status.version), account)
