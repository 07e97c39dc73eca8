"""Times `farspan fit` on six sites of real nodes, and checks every answer against exact PCA.

    python benchmarks/fit.py [-k 64] [--repeats 3] [--data FILE.npz] [-- OPTIONS OF FIT]

The rows are generated, or come from a scipy matrix that is split in order into six uneven sites.
The time is the job's: from submission until the version is readable at every site. The sites' files
and the exact answer are kept in --cache, so that two commits can be timed on the same inputs.
"""

import argparse
import hashlib
import json
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import numpy as np
import scipy.sparse

from farspan.inputs.generate import Recipe, matrix
from farspan.report.accuracy import Truth, bounded, check, exact_pca

SITE_SHARES = (0.30, 0.22, 0.17, 0.14, 0.10, 0.07)


def option_parser(description):
    parser = argparse.ArgumentParser(description=description.splitlines()[0])
    parser.add_argument("-k", type=int, default=64)
    parser.add_argument("--data", type=Path, help="an npz file, in place of generated rows")
    parser.add_argument("--python", default=sys.executable, help="whose farspan to time")
    parser.add_argument("--rows", type=float, default=200e3)
    parser.add_argument("--columns", type=float, default=100e3)
    parser.add_argument("--row-length", type=float, default=50)
    parser.add_argument("--popularity", choices=["zipf", "equal"], default="zipf")
    parser.add_argument("--values", choices=["counts", "binary", "real"], default="counts")
    parser.add_argument("--tastes", type=int, default=400)
    parser.add_argument("--data-seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cache", type=Path, default=Path.home() / ".cache/farspan-benchmarks")
    parser.add_argument("--no-check", action="store_true", help="for sizes past exact PCA's reach")
    parser.add_argument("--timeline", action="store_true", help="show the largest site's phases")
    parser.add_argument("fit_options", nargs="*", help="after --: passed on to `farspan fit`")
    return parser


def site_files(options):
    """The six files, written unless the cache has them."""
    shape = int(options.rows), int(options.columns), options.row_length, options.popularity
    recipe = Recipe(*shape, seed=options.data_seed, values=options.values, tastes=options.tastes)
    identity = options.data.read_bytes() if options.data else repr(recipe).encode()
    folder = options.cache / hashlib.sha256(identity).hexdigest()[:16]
    files = [folder / f"site{site}.npz" for site in range(len(SITE_SHARES))]
    if not (folder / "complete").exists():
        folder.mkdir(parents=True, exist_ok=True)
        parts = split(options.data) if options.data else (matrix(recipe, s) for s in range(6))
        for file, part in zip(files, parts, strict=True):
            scipy.sparse.save_npz(file, part, compressed=False)
        (folder / "complete").touch()
    return files


def split(path):
    whole = scipy.sparse.load_npz(path).tocsr()
    ends = np.rint(np.cumsum([0, *SITE_SHARES]) * whole.shape[0]).astype(int)
    return [whole[start:stop] for start, stop in pairwise(ends)]


def exact_answer(files, matrices, k, centre=True, row_bound=None):
    """An answer that was kept for a larger k serves as well."""
    kind = "centred" if centre else "plain"
    kind += f"-within-{row_bound!r}" if row_bound else ""
    for kept in files[0].parent.glob(f"exact-*-{kind}.npz"):
        if int(kept.name.split("-")[1]) >= k:
            return Truth.load(kept)
    truth = exact_pca(bounded(matrices, row_bound), k, centre)
    truth.save(files[0].with_name(f"exact-{k}-{kind}.npz"))
    return truth


def judge(files, out, manifest):
    """Against the exact answer. What privacy reports as its cost comes on top of the loss."""
    settings, k = manifest["settings"], manifest["k"]
    matrices = [scipy.sparse.load_npz(file) for file in files]
    row_bound = (manifest.get("privacy") or {}).get("row_bound")
    truth = exact_answer(files, matrices, k, settings["centre"], row_bound)
    result = [np.load(out / f"{name}.npy") for name in ("components", "explained_variance", "mean")]
    terms = {"loss": settings["loss"], "privacy_cost": manifest["quality"].get("privacy_cost") or 0}
    return check(matrices, *result, truth, centre=settings["centre"], row_bound=row_bound, **terms)


def run_once(files, options):
    """Returns the job's seconds, and whether it kept the contract that it was under."""
    with tempfile.TemporaryDirectory() as out:
        command = [options.python, "-m", "farspan.cli", "fit", "-k", str(options.k), "--out", out]
        started = time.perf_counter()
        fit = subprocess.run(
            [*command, "--json", "--wan", "default", *options.fit_options, *files],
            stdout=subprocess.PIPE,
        )
        command_s = time.perf_counter() - started
        if fit.returncode:
            sys.exit(fit.returncode)
        manifest = json.loads(fit.stdout)
        digest = hashlib.sha256(Path(out, "components.npy").read_bytes()).hexdigest()[:8]
        accuracy = None if options.no_check else judge(files, Path(out), manifest)
    bits = manifest["wan_bytes"] * 8 / ((len(files) - 1) * manifest["columns"] * manifest["k"])
    print(
        f"{manifest['seconds']:.2f} s ({command_s:.1f} s for the whole command), "
        f"{manifest['rounds']} rounds, {manifest['wan_bytes'] / 1e6:.1f} MB "
        f"({manifest['wan_bytes_counted_by_links'] / 1e6:.1f} by the links' count), "
        f"{bits:.1f} bits per entry, digest {digest}; {accuracy or 'NOT CHECKED'}",
        flush=True,
    )
    if options.timeline:
        phases = manifest["timeline"][manifest["sites"][0]]
        times = (f"{t['name']} {t['wall_s']:.2f} ({t['compute_s']:.2f})" for t in phases)
        print("  seconds (of which computing):", ", ".join(times), flush=True)
    waived = accuracy is None or manifest["settings"]["rounds"] is not None
    return manifest["seconds"], waived or accuracy.passes


def main():
    options = option_parser(__doc__).parse_args()
    files = site_files(options)
    times, right = zip(*(run_once(files, options) for _ in range(options.repeats)), strict=True)
    print(
        f"worst {max(times):.2f} s, best {min(times):.2f} s, median {np.median(times):.2f} seconds"
    )
    sys.exit(0 if all(right) else "a result missed the accuracy contract")


if __name__ == "__main__":
    main()
