"""Real nights on nodes whose memory, page cache included, is a small share of their rows' bytes.

    python benchmarks/from_disk.py --joined --ones --rows 2.54e6   # 1e10 entries, on 43 GB of disk

The rows and the model are those of night.py. The first of two sites has 97% of the rows, and is the
one reported on. A node's memory is its peak resident set, libraries included, plus the most that
`fincore` finds of its files in the page cache. Its rows' bytes are those of its stored copies.

At the end, one pass over the rows checks 16 components of each answer in float64, as in
deployed_nights.py. It exits with 1 if a reported variance is over 2% off.

Scratch files bypass the page cache. Stored rows, messages and versions do not, and on a machine
with memory to spare the kernel would keep them. So twenty times a second, this asks the kernel to
drop the pages of those nodes' files, as a short memory would. It touches no other file.
"""

import argparse
import json
import mmap
import os
import re
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import deployed
import deployed_nights
import msgspec
from real_night.meter import Meter
from real_night.staged import StagedDays
from real_night.workload import Workload, history_days

from farspan import Client
from farspan.errors import Unavailable
from farspan.heap import keep_freed_memory
from farspan.inputs.generate import Recipe
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings

SITES, UNEVENNESS = ["large", "small"], 30
MOST_VARIANCE_ERROR = 0.02
MOST_MEMORY_SHARE = 0.2  # of a node's rows' bytes
MOST_SLOWDOWN = 1.25  # of a night, over the larger of its computing time and its reading time
EVICT_EVERY_S, SAMPLE_EVERY_S = 0.05, 0.25
SHOWN_WAITS = 6  # of a phase's critical path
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


def keep_evicting(watched, over):
    while not over.wait(EVICT_EVERY_S):
        for node in list(watched):
            node.evict()


def timed_job(federation, client, request, watched):
    """Computing is what the site's threads did, on average. Its nodes read from one disk."""
    site, plan = SITES[0], client.jobs.plan(request)
    watched[:] = [Node(federation, site, name) for name in federation.nodes(site)]
    for node in watched:
        node.evict()
    meter = Meter(federation)
    with ThreadPoolExecutor(1) as pool:
        ending, running = pool.submit(client.jobs.wait, client.jobs.submit(request).job), True
        while running:
            running = wait([ending], SAMPLE_EVERY_S).not_done
            for each in meter, *watched:
                each.sample()
    status, nodes = ending.result(), [node.finish() for node in watched]
    watched.clear()
    manifest = client.versions.open(request.model, status.version).manifest
    bytes_per_s = disk_bytes_per_s(federation.folder)
    return meter.totals() | {
        "version": status.version,
        "digest": manifest.digests[0][:12],
        "rounds": manifest.solution.rounds,
        "privacy_cost": manifest.solution.quality.privacy_cost,
        "wall_s": status.seconds,
        "computing_s": sum(phase.compute_s for phase in manifest.timeline[site]),
        "reading_s": sum(node["read"] for node in nodes) / bytes_per_s,
        "disk_bytes_per_s": bytes_per_s,
        "planned_s": plan.seconds,
        "planned_rounds": plan.rounds,
        "planned_spill": plan.node_spill_bytes[site],
        "nodes": nodes,
        "timeline": msgspec.to_builtins(manifest.timeline[site]),
    }


def describe_phase(phase):
    longest = Counter(phase["critical_path_s"]).most_common(SHOWN_WAITS)
    path = ", ".join(f"{kind} {seconds:.1f}" for kind, seconds in longest)
    return f"{phase['name']}: {phase['wall_s']:.1f} s, computing {phase['compute_s']:.1f} ({path})"


def describe(job):
    def verdict(value, most):
        return f"{value:.2f} ({'within' if value <= most else 'MISSES'} {most})"

    def per_entry(name):
        return f"{job[f'{name}_bytes'] / job['entries']:.2f}"

    lines = [
        f"night {job['night']}: {job['wall_s']:.1f} s, {job['cpu_s']:.0f} CPU s, {job['rounds']} "
        f"rounds, {job['kernels_compiled']} kernels compiled, digest {job['digest']}",
        f"bytes an entry: on disk at most {per_entry('peak_disk')}, read from it "
        f"{per_entry('read')}, written to it {per_entry('written')}",
        *map(describe_phase, job["timeline"]),
    ]
    for node in job["nodes"]:
        share = verdict((node["resident"] + node["cached"]) / node["rows"], MOST_MEMORY_SHARE)
        sizes = ", ".join(f"{name} {size_bytes / 1e6:,.0f}" for name, size_bytes in node.items())
        lines.append(f"a node's MB: {sizes}; memory over rows {share}")
    slowdown = verdict(job["wall_s"] / max(job["computing_s"], job["reading_s"]), MOST_SLOWDOWN)
    lines.append(
        f"computing {job['computing_s']:.1f} s, reading {job['reading_s']:.1f} s at "
        f"{job['disk_bytes_per_s'] / 1e9:.1f} GB/s; time over the larger {slowdown}"
    )
    lines.append(
        f"the plan said {job['planned_s']:.1f} s ({job['planned_s'] / job['wall_s'] - 1:+.0%}), "
        f"and {job['planned_spill'] / 1e6:,.0f} MB of scratch"
    )
    return "\n    ".join(lines)


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.set_defaults(name="log1p", components=16, part=0, parts=1)
    add = parser.add_argument
    add("--rows", type=float, default=2.54e5)
    add("--columns", type=float, default=4e5)
    add("--row-length", type=float, help="by default, a hundredth of the columns")
    add("--ones", action="store_true", help="a day's values are 1, and not counts")
    add("--joined", action="store_true", help="store the days that no night drops as one")
    add("--seed", type=int, default=0, help="of the rows, and of the sites' noise")
    add("-k", type=int, default=32)
    add("--nights", type=int, default=2, help="after the cold job, which is night 0")
    add("--policy", choices=["private", "masked", "open"], default="private")
    add("--threads", type=int, default=2, help="of each node")
    add("--memory-gib", type=float, default=1.4, help="of each node of the first site")
    add("--loaders", type=int, default=os.cpu_count(), help="threads, for the load and the check")
    add("--json", type=Path, metavar="FILE", help="for the options and every job's figures")
    return parser.parse_args()


def workload_of(options):
    history = history_days(options.nights)
    length = (options.row_length or options.columns / 100) * (history + options.nights) / history
    shape = int(options.rows), int(options.columns), length, "zipf"
    fields = {"sites": len(SITES), "seed": options.seed, "unevenness": UNEVENNESS}
    return Workload(Recipe(*shape, values="binary", **fields), options.nights, options.ones)


def load(joined, clients, workload, night, today, threads):
    """In batches by key hash, as `farspan ingest` sends them. Returns the entries that came."""
    entries = 0
    for site, client in enumerate(clients):
        days = StagedDays(client, workload, site, today, joined)
        if not night:
            days.stage(0, 1, threads)
        entries += sum(each.entries for each in days.commit(night))
    return entries


def run_nights(federation, options):
    """Yields the records of the jobs so far, after each one and after the check."""

    def for_check(*folder, **more):
        return argparse.Namespace(**vars(options), **more, folder=checks.joinpath(*folder))

    workload, today = workload_of(options), datetime.now(UTC).date()
    clients, checks = [Client(federation.connect(s)) for s in SITES], federation.folder / "checks"
    deployed_nights.declare(home := clients[0], workload, options)
    started, load_night = time.perf_counter(), partial(load, options.joined, clients, workload)
    entries = load_night(0, today, options.loaders)
    print(f"loaded {entries:.3g} entries in {time.perf_counter() - started:.0f} s", flush=True)

    jobs, watched, over = [], [], threading.Event()
    threading.Thread(target=keep_evicting, args=(watched, over), daemon=True).start()
    for night in range(options.nights + 1):
        if night:
            load_night(night, today, options.loaders)
        parent, settings = "latest" if night else "none", SolverSettings(max_privacy_cost=1)
        request = JobRequest(model=options.name, settings=settings, parent=parent)
        job = timed_job(federation, home, request, watched) | {"night": night, "entries": entries}
        print(describe(job), flush=True)
        deployed.pick(home, workload.recipe, for_check(str(night), version=job["version"]))
        jobs.append(job)
        yield jobs
    over.set()

    started = time.perf_counter()
    deployed_nights.multiply(None, workload, for_check())
    print(f"checked in {time.perf_counter() - started:.0f} s")
    for job in jobs:
        job["check"] = deployed.check(None, workload.recipe, for_check(str(job["night"])))
        print(f"night {job['night']}: {json.dumps(job['check'])}")
    yield jobs


def main():
    keep_freed_memory()  # or the loaders would mostly wait for fresh pages
    options = parse_options()
    settings = {
        "policy": options.policy,
        "threads": options.threads,
        "memory_bytes": AMPLE_MEMORY_BYTES,
        "overrides": {SITES[0]: {"memory_bytes": int(options.memory_gib * 2**30)}},
        "rehearsal_seed": options.seed,
    }
    with (
        tempfile.TemporaryDirectory(prefix="farspan-disk-") as folder,
        Federation(folder, SITES, wan=None, **settings) as federation,
    ):
        for jobs in run_nights(federation, options):
            if options.json:
                whole = {"options": vars(options), "jobs": jobs}
                options.json.write_text(json.dumps(whole, indent=1, default=str))
    return not all(job["check"]["variance_error"] <= MOST_VARIANCE_ERROR for job in jobs)


if __name__ == "__main__":
    raise SystemExit(main())
