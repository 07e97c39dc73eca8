"""One job from start to finish on a simulated federation, through the ordinary clients."""

from concurrent.futures import ThreadPoolExecutor

from farspan.client.jobs import JobsClient
from farspan.client.loading import save
from farspan.client.rows import RowsClient
from farspan.client.site import Client
from farspan.errors import Refused
from farspan.jobs.api import JobRequest, JobStatus
from farspan.sim.federation import Federation
from farspan.sim.fitting import Fitted, Inputs, Show, about_row, show_loaded, show_progress
from farspan.specs import ModelSpec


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
    show_loaded(show, rows, inputs.columns.count, entries)

    def watch(status: JobStatus) -> None:
        federation.link_bytes()  # raises if the links' process is gone, rather than wait a day
        if progress := status.progress:
            estimates = progress.rounds_estimate, progress.missed_estimate
            show_progress(show, progress.phase, progress.round, *estimates)

    bytes_before = sum(federation.link_bytes().values())
    try:
        status = jobs.wait(jobs.submit(request).job, on_status=watch)
    except Refused as error:
        blocking = [
            about_row(site, row.key)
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
