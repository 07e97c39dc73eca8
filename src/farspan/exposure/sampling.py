"""Reads the sample of a job's rows, by which `twins` knows them again."""

import hashlib
from collections.abc import Mapping
from datetime import date

import numpy as np

from farspan.exposure.twins import SAMPLED_ROWS, TAG_BYTES, Sample
from farspan.rows import erasures
from farspan.rows.api import RowShard
from farspan.rows.service import RowService
from farspan.specs import Cut

_READ_ENTRIES = 2**20
_MOST_NAMED = 1024  # entries of a row; a longer one goes by its column numbers


async def sample_of(rows: RowService, cut: Cut, last_day: date) -> Sample:
    """Items go by their names, so the order of a catalogue does not matter."""
    shards = 2 ** (rows.size_bound(cut)[1] // _READ_ENTRIES).bit_length()
    shard = await rows.shard(cut, 0, shards)
    filled = np.flatnonzero(np.diff(shard.indptr))
    span = 1 / shards
    if len(filled) > SAMPLED_ROWS:
        span = (int(shard.key_hashes[filled[SAMPLED_ROWS]]) + 1) / 2**64
    spans = {row: slice(*shard.indptr[row : row + 2]) for row in filled[:SAMPLED_ROWS].tolist()}
    names = {}
    if rows.dataset(cut.dataset).catalogue_digest:
        short = (own for own in spans.values() if own.stop - own.start <= _MOST_NAMED)
        columns = sorted({column for own in short for column in shard.indices[own].tolist()})
        names = dict(
            zip(columns, await rows.catalogues.names_of(cut.dataset, columns), strict=True)
        )
    packed = await rows.host.io(_packed, shard, spans, names)
    return Sample(packed, span, cut.cutoff_us, last_day)


def _packed(shard: RowShard, spans: Mapping[int, slice], names: Mapping[int, str]) -> bytes:
    """Values count relative to the row's largest, as a window sums up the days of a row."""
    packed = []
    for row, own in spans.items():
        values, columns = shard.values[own].astype(np.float64), shard.indices[own]
        shares = (values / abs(values).max()).astype("<f2")
        if len(columns) > _MOST_NAMED:
            content = columns.astype("<i4").tobytes() + shares.tobytes()
        else:
            items = (names.get(column, str(column)).encode() for column in columns.tolist())
            pairs = zip(items, shares.view("<u2").tolist(), strict=True)
            content = b"\n".join(b"%b %d" % pair for pair in sorted(pairs))
        mark = erasures.packed(erasures.marks_of(shard.key_hashes[row : row + 1]))
        packed.append(mark + hashlib.sha256(mark + content).digest()[:TAG_BYTES])
    return b"".join(packed)
