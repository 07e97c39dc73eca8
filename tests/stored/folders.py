"""Archives of a federation at one moment, twice: as the log's entries, and as a checkpoint."""

import shutil
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor

from farspan import Client
from farspan.sitelog.machine import COMPACT_RECORDS
from tests.stored.survey import KEPT, anonymous
from tests.support.waiting import until

FORMS = "entries", "checkpoint"
PATIENCE_S = 300


def write_archive(archive, federation, others=(), parts=KEPT):
    """`others` are patterns in its folder, and `parts` lie in data folders.

    Sites that are down stay so, and keep their entries.
    """
    nodes = [(site, node) for site in federation.sites for node in federation.nodes(site)]
    up = {site for site, node in nodes if federation.state(site, node).pid}

    def add(form):
        for site in up:
            federation.stop(site)
        until(lambda: all(federation.state(*node).pid is None for node in nodes), PATIENCE_S)
        for pattern in *others, *(f"data/*/*/{part}" for part in parts):
            for path in sorted(federation.folder.glob(pattern)):
                tar.add(path, form / path.relative_to(federation.folder), filter=anonymous)

    with tarfile.open(draft := federation.folder / archive.name, "x:xz") as tar:
        add(FORMS[0])
        for site in up:
            federation.start(site)
        for site in up:
            federation.wait_ready(site)
        clients = [Client(federation.connect(site)) for site in up] * COMPACT_RECORDS
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda client: client.audit.tap(False), clients))
        add(FORMS[1])
    archive.parent.mkdir(exist_ok=True)
    shutil.copyfile(draft, archive)


def start_from(federation, folder, time_s, sites=None):
    """Give it the data folders in there, and start those sites with their clocks at that time."""
    for site in federation.sites:
        federation.kill(site)
    shutil.rmtree(federation.folder / "data")
    (folder / "data").rename(federation.folder / "data")
    offset_s = time_s - time.time()
    for site in federation.sites:
        federation.skew_clock(site, offset_s=offset_s)
    for site in sites or federation.sites:
        federation.start(site)
    for site in sites or federation.sites:
        federation.wait_ready(site)
