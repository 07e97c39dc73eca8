"""Backup and restore at one site of real node processes, beside `cp` and `sync` on the same disk.

Run it from the repository's root as `python -m benchmarks.backup`. Each step reads files that are
not in the page cache, and ends when its writes are durable. Every restore is checked against the
digests of the site's files.
"""

import argparse
import hashlib
import os
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np

from farspan.rows.batch import Batch
from tests.backup.support import SITE, site_in

COLUMNS, ROW_ENTRIES = 2**20, 1000


def load(site, numbers: range, batch_rows: int) -> None:
    rng = np.random.default_rng(0)
    indptr = np.arange(batch_rows + 1) * ROW_ENTRIES
    indices = rng.integers(1, COLUMNS // ROW_ENTRIES, (batch_rows, ROW_ENTRIES)).cumsum(1).ravel()
    values = rng.random(len(indices), np.float32)
    for number in numbers:
        keys = [f"{number}-{row}" for row in range(batch_rows)]
        site.client.rows.put("d", f"batch-{number}", Batch(keys, indptr, indices, values))


def row_files(site) -> list[tuple[str, Path]]:
    """Every copy, with its digest."""
    paths = site.federation.folder.glob(f"data/{SITE}/*/rows/*")
    return [(hashlib.sha256(path.read_bytes()).hexdigest(), path) for path in paths]


def cpu_s(site) -> float:
    pids = (site.federation.state(SITE, node).pid for node in site.federation.nodes(SITE))
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def timed(work, sources) -> tuple[float, object]:
    for path in sources:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    started_s = time.perf_counter()
    result = work()
    return time.perf_counter() - started_s, result


def copy_s(sets: list[list[Path]], target: Path) -> float:
    def copy() -> None:
        for number, sources in enumerate(sets):
            (folder := target / str(number)).mkdir(parents=True)
            subprocess.run(["cp", "--reflink=never", *sources, folder], check=True)
        subprocess.run(["sync", *target.rglob("*")], check=True)

    seconds = timed(copy, sets[0])[0]
    shutil.rmtree(target)
    return seconds


def compare(
    step: str, site, work, read: list[Path], copied: list[list[Path]], scratch: Path
) -> None:
    """`cp` writes the same bytes as the step: one copy for a backup, and all for a restore."""
    plain_s, before_s = copy_s(copied, scratch), cpu_s(site)
    seconds, report = timed(work, read)
    megabytes = report.moved_bytes / 1e6
    print(
        f"{step:8} wrote {megabytes:5.0f} MB in {seconds:5.2f} s ({megabytes / seconds:4.0f} MB/s, "
        f"{cpu_s(site) - before_s:4.1f} CPU s); cp {plain_s:5.2f} s, so {plain_s / seconds:.2f}x",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batches", type=int, default=60)
    parser.add_argument("--batch-rows", type=int, default=2000)
    parser.add_argument("--nodes", type=int, default=3, help="of the restored site")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        old, new, store, scratch = (Path(name, each) for each in ("old", "new", "store", "copy"))
        with site_in(old) as site:
            site.client.rows.create_dataset("d", columns=COLUMNS)
            load(site, range(options.batches), options.batch_rows)
            files, back_up = row_files(site), partial(site.backups.back_up, store)
            every = [path for _, path in files]
            for _ in range(options.runs):
                shutil.rmtree(store, ignore_errors=True)
                compare("backup", site, back_up, every, [[*dict(files).values()]], scratch)
            for count in 0, 1:
                load(site, range(options.batches, options.batches + count), options.batch_rows)
                seconds, report = timed(back_up, [])
                print(
                    f"after {count} more batches, a backup uploaded {report.moved_bytes / 1e6:.3f} "
                    f"MB of {report.backup.size_bytes / 1e6:.0f} MB in {seconds:.2f} s"
                )
            digests = Counter(digest for digest, _ in row_files(site))
        shutil.rmtree(old / "data")
        stored = list(store.glob(f"{SITE}/files/*"))
        for _ in range(options.runs):
            with site_in(new, options.nodes, keys_from=old) as site:
                restore = partial(site.backups.restore, store)
                compare("restore", site, restore, stored, [stored, stored], scratch)
                assert Counter(digest for digest, _ in row_files(site)) == digests
            shutil.rmtree(new)


if __name__ == "__main__":
    main()
