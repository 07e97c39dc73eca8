"""Reads inputs the way `fit` does, into plain dictionaries that tests can compare."""

from collections import defaultdict

from farspan.inputs.agreement import stage_sites
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources


def rows_of(staged, items=None):
    """{key: {item: value}}, with duplicates summed and zeros dropped, as a site would."""
    rows = {}
    for number in range(len(staged)):
        batch, own = staged.batch(number), defaultdict(lambda: defaultdict(float))
        for key, start, stop in zip(batch.keys, batch.indptr, batch.indptr[1:], strict=False):
            row = own[key]
            for column, value in zip(
                batch.indices[start:stop], batch.values[start:stop], strict=True
            ):
                row[items[column] if items else int(column)] += float(value)
        assert not own.keys() & rows.keys(), "a row is split between batches"
        rows |= {key: {i: v for i, v in row.items() if v} for key, row in own.items()}
    return rows


def read(data, columns=None, **options):
    sources = open_sources(data, ReadOptions(**options))
    agreed, (staged,) = stage_sites([sources], columns, options.get("index_base"))
    return rows_of(staged, agreed.items)


def write(folder, name, content):
    path = folder / name
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def dense_rows(array):
    return {str(i): {j: v for j, v in enumerate(row) if v} for i, row in enumerate(array.tolist())}
