"""night.py on nodes whose memory, page cache included, is a small share of their rows' bytes.

    python benchmarks/from_disk.py --rows 2e6 --columns 1e5 --sites 2 --memory-gib 0.7

It takes night.py's options, and reports on the first site, which has the most rows. `--memory-gib`
is that site's budget. A node's memory is its peak resident set, libraries included, plus the most
that `fincore` finds of its files in the page cache. Its rows' bytes are those of its stored copies.

Scratch files bypass the page cache. Stored rows, messages and versions do not, and on a machine
with memory to spare the kernel would keep them. So twenty times a second, this asks the kernel to
drop the pages of those nodes' files, as a short memory would. It touches no other file.
"""

import json
import mmap
import os
import re
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from night import parse_options, run_nights
from real_night import report
from real_night.meter import Meter

from farspan import Client
from farspan.errors import Unavailable
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings

MOST_MEMORY_SHARE = 0.2  # of a node's rows' bytes
MOST_SLOWDOWN = 1.25  # of a night, over the larger of its computing time and its reading time
EVICT_EVERY_S = 0.05
AMPLE_MEMORY_BYTES = 4 * 2**30  # of the other sites' nodes
PROBE_BYTES, PROBE_READS, PROBE_THREADS = 2**22, 128, 8


def disk_bytes_per_s(folder):
    """Of large direct reads, several at a time."""

    def read(place):
        with mmap.mmap(-1, PROBE_BYTES) as buffer:
            for block in range(place, PROBE_READS, PROBE_THREADS):
                os.preadv(file, [buffer], block * PROBE_BYTES)

    file = os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT)
    with mmap.mmap(-1, PROBE_BYTES) as noise, ThreadPoolExecutor(PROBE_THREADS) as pool:
        noise.write(os.urandom(PROBE_BYTES))
        for _ in range(PROBE_READS):
            os.write(file, noise)
        started = time.perf_counter()
        list(pool.map(read, range(PROBE_THREADS)))
        seconds = time.perf_counter() - started
    os.close(file)
    return PROBE_READS * PROBE_BYTES / seconds


class Node:
    """One node's use of memory and disk, from this object's construction on."""

    def __init__(self, federation, site, name):
        self._folder = federation.data_dir(site, name)
        self._process = Path(f"/proc/{federation.state(site, name).pid}")
        (self._process / "clear_refs").write_text("5")  # which resets the peak of its resident set
        self._read_before = self._field("io", "read_bytes")
        self._metrics = partial(
            federation.connect(site).request,
            "GET",
            "/metrics",
            address=federation.address(site, name),
        )
        self._scratch_read_before = self._scratch_read_bytes()
        self.figures = {"rows": sum(_sizes(_files_in(self._folder / "rows")))}

    def evict(self):
        """Dirty pages start on their way to the disk, and go at a later call."""
        for path in _files_in(self._folder):
            with suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def sample(self):
        with suppress(FileNotFoundError, ProcessLookupError, KeyError):  # it has been killed
            scratch = list(self._scratch_files())
            now = {
                "resident": 1024 * self._field("status", "VmHWM"),
                "cached": _cached_bytes([*_files_in(self._folder), *scratch]),
                "scratch": sum(_sizes(scratch)),
                "read": self._field("io", "read_bytes") - self._read_before,
            }
            self.figures |= {name: max(now[name], self.figures.get(name, 0)) for name in now}

    def finish(self):
        with suppress(Unavailable):  # it has been killed
            self.figures["read of scratch"] = self._scratch_read_bytes() - self._scratch_read_before
        return self.figures

    def _scratch_read_bytes(self):
        return float(re.search(rb'scratch_bytes_total{how="read"} (.*)', self._metrics().body)[1])

    def _scratch_files(self):
        for link in (self._process / "fd").iterdir():
            with suppress(FileNotFoundError):
                if link.readlink().parent.name in ("scratch", "tiles"):
                    yield link

    def _field(self, file, name):
        lines = (self._process / file).read_text().splitlines()
        return int(dict(line.split(":", 1) for line in lines)[name].split()[0])


def _files_in(folder):
    return [os.path.join(root, name) for root, _, names in os.walk(folder) for name in names]


def _sizes(paths):
    for path in paths:
        with suppress(FileNotFoundError):
            yield os.stat(path).st_size


def _cached_bytes(paths):
    """fincore skips the files that have just gone."""
    command = ["fincore", "--bytes", "--noheadings", "--output", "RES", *paths]
    return sum(map(int, subprocess.run(command, capture_output=True).stdout.split()))


def cramped_meter(watched, model):
    """A kind of `Meter` that also measures the first site's nodes, and lists them in `watched`.

    It first asks for the model's plan.
    """

    class Cramped(Meter):
        def __init__(self, federation):
            site = federation.sites[0]
            request = JobRequest(model=model, settings=SolverSettings(max_privacy_cost=1))
            plan = Client(federation.connect(site)).jobs.plan(request)
            self._plan = {"planned_s": plan.seconds, "planned_spill": plan.node_spill_bytes[site]}
            watched[:] = [Node(federation, site, name) for name in federation.nodes(site)]
            for node in watched:
                node.evict()
            super().__init__(federation)

        def sample(self):
            super().sample()
            for node in watched:
                node.sample()

        def totals(self):
            nodes = [node.finish() for node in watched]
            watched.clear()
            return super().totals() | self._plan | {"nodes": nodes}

    return Cramped


def keep_evicting(watched, over):
    while not over.wait(EVICT_EVERY_S):
        for node in list(watched):
            node.evict()


def times(federation, job):
    """Computing is what the site's threads did, on average. Its nodes read from one disk."""
    site = federation.sites[0]
    with Client(federation.connect(site)).model(job["model"], job["version"]) as model:
        phases = model.manifest.timeline[site]
    bytes_per_s = disk_bytes_per_s(federation.folder)
    waits = [wait for phase in phases for wait in phase.critical_path_s.items()]
    return {
        "computing_s": sum(phase.compute_s for phase in phases),
        "reading_s": sum(node["read"] for node in job["nodes"]) / bytes_per_s,
        "waited_for_scratch_s": sum(seconds for kind, seconds in waits if kind == "disk: scratch"),
        "disk_bytes_per_s": bytes_per_s,
    }


def describe(job):
    def verdict(value, most):
        return f"{value:.2f} ({'within' if value <= most else 'MISSES'} {most})"

    lines = []
    for node in job["nodes"]:
        share = verdict((node["resident"] + node["cached"]) / node["rows"], MOST_MEMORY_SHARE)
        sizes = ", ".join(f"{name} {size_bytes / 1e6:,.0f}" for name, size_bytes in node.items())
        lines.append(f"a node's MB: {sizes}; memory over rows {share}")
    slowdown = verdict(job["wall_s"] / max(job["computing_s"], job["reading_s"]), MOST_SLOWDOWN)
    lines.append(
        f"computing {job['computing_s']:.1f} s, reading {job['reading_s']:.1f} s at "
        f"{job['disk_bytes_per_s'] / 1e9:.1f} GB/s, waiting for scratch "
        f"{job['waited_for_scratch_s']:.1f} s; time over the larger of the first two {slowdown}"
    )
    lines.append(
        f"the plan said {job['planned_s']:.1f} s ({job['planned_s'] / job['wall_s'] - 1:+.0%}), "
        f"and {job['planned_spill'] / 1e6:,.0f} MB of scratch"
    )
    return "\n    ".join([report.describe(job), *lines])


def main():
    options, jobs, watched, over = parse_options(), [], [], threading.Event()
    sites = [f"site{number}" for number in range(options.sites)]
    settings = {
        "policy": options.policy,
        "threads": options.threads,
        "memory_bytes": AMPLE_MEMORY_BYTES,
        "overrides": {sites[0]: {"memory_bytes": int(options.memory_gib * 2**30)}},
        "rehearsal_seed": options.seed,
    }
    threading.Thread(target=keep_evicting, args=(watched, over), daemon=True).start()
    with (
        tempfile.TemporaryDirectory(prefix="farspan-disk-") as folder,
        Federation(folder, sites, wan=None, **settings) as federation,
    ):
        for job in run_nights(federation, options, cramped_meter(watched, *options.values)):
            jobs.append(job | times(federation, job))
            print(describe(jobs[-1]), flush=True)
            if options.json:
                whole = {"options": vars(options), "jobs": jobs}
                options.json.write_text(json.dumps(whole, indent=1, default=str))
        over.set()
    return any(job["faults"] for job in jobs)


if __name__ == "__main__":
    raise SystemExit(main())
