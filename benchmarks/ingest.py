"""Times `farspan ingest` for each format, from the command's start to the last receipt.

    python benchmarks/ingest.py [--entries 30e6] [--repeats 3] [FORMAT ...]

One site of three nodes runs on this machine, so the loader shares its cores and disk. Every run
loads a new dataset, and its receipts are checked against the matrix.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet
import scipy.io
import scipy.sparse

from farspan.client.rows import RowsClient
from farspan.sim.federation import Federation

COLUMNS = 1_000_000
ROW_ENTRIES = 100


def make_matrix(entries):
    random = np.random.default_rng(0)
    rows = random.integers(max(1, entries // ROW_ENTRIES), size=entries, dtype=np.int32)
    columns = (COLUMNS ** random.random(entries)).astype(np.int32) - 1  # Zipf
    values = random.integers(1, 6, entries).astype(np.float32)
    return scipy.sparse.csr_array((values, (rows, columns)), shape=(rows.max() + 1, COLUMNS))


def names(prefix, numbers):
    return pc.binary_join_element_wise(prefix, pa.array(numbers).cast(pa.string()), "")


def table(matrix, named=False, shuffled=False):
    coo = matrix.tocoo()
    users, items = (names("u", coo.row), names("i", coo.col)) if named else (coo.row, coo.col)
    lines = pa.table({"user": users, "item": items, "value": coo.data})
    return lines.take(np.random.default_rng(0).permutation(coo.nnz)) if shuffled else lines


def write_csv(path, matrix):
    with pa.output_stream(path) as file:
        pyarrow.csv.write_csv(table(matrix), file)


def write_svmlight(path, matrix):
    indices, values = (pa.array(a).cast(pa.string()) for a in (matrix.indices, matrix.data))
    rows = pa.ListArray.from_arrays(
        matrix.indptr, pc.binary_join_element_wise(indices, values, ":")
    )
    path.write_text("".join(f"0 {line}\n" for line in pc.binary_join(rows, " ").to_pylist()))


def parquet(**kind):
    return lambda path, matrix: pyarrow.parquet.write_table(table(matrix, **kind), path)


WRITERS = {
    "parquet": parquet(),
    "shuffled.parquet": parquet(shuffled=True),
    "named.parquet": parquet(named=True),
    "arrow": lambda path, matrix: pyarrow.feather.write_feather(table(matrix), path),
    "npz": lambda path, matrix: scipy.sparse.save_npz(path, matrix, compressed=False),
    "csv": write_csv,
    "csv.gz": write_csv,
    "mtx": scipy.io.mmwrite,
    "svm": write_svmlight,
}


def time_ingest(federation, dataset, path, matrix):
    rows = RowsClient(federation.connect("a"))
    if "named" in path.name:
        rows.create_dataset(dataset, items=names("i", np.arange(COLUMNS)).to_pylist())
    else:
        rows.create_dataset(dataset, columns=COLUMNS)
    command = [sys.executable, "-m", "farspan.cli", "ingest", dataset, path, "--index-base", "0"]
    command += ["--json", "--profile", federation.profile("a", "loader")]
    started = time.perf_counter()
    loaded = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    seconds = time.perf_counter() - started
    assert (loaded["rows"], loaded["entries"]) == (matrix.shape[0], matrix.nnz), loaded
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("formats", nargs="*", help=", ".join(WRITERS))
    parser.add_argument("--entries", type=float, default=30e6, help="before duplicates are summed")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    matrix = make_matrix(int(options.entries))
    print(f"{matrix.shape[0]:,} rows, {COLUMNS:,} columns, {matrix.nnz:,} entries")
    for kind in options.formats or WRITERS:
        with tempfile.TemporaryDirectory() as folder, Federation(folder, ["a"]) as federation:
            path = Path(folder, f"rows.{kind}")
            WRITERS[kind](path, matrix)
            runs = [time_ingest(federation, f"d{n}", path, matrix) for n in range(options.repeats)]
        rate = matrix.nnz / np.median(runs) / 1e6
        times = " ".join(f"{seconds:.2f}" for seconds in runs)
        print(f"{kind:17} {rate:5.1f}M entries/s   seconds: {times}", flush=True)


if __name__ == "__main__":
    main()
