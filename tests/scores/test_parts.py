"""A part that was scored in pieces is sent as one, without a copy."""

import tracemalloc

import numpy as np

from farspan.rows.texts import Texts
from farspan.scores.api import Part


def piece(rows, value):
    scores, picks = np.full((rows, 2), value, np.float32), np.full((rows, 1000), value, np.int32)
    return Part(Texts.of([f"{value}-{n}" for n in range(rows)]), scores, scores[:, 0], picks)


def test_pieces_are_not_copied_and_decode_as_one_part():
    pieces = [piece(500, 1), piece(0, 2), piece(500, 3)]
    tracemalloc.start()
    try:
        buffers = Part.encode(pieces)
        assert tracemalloc.get_traced_memory()[1] < pieces[0].picks.nbytes
    finally:
        tracemalloc.stop()
    whole = Part.decode(b"".join(buffers), 2, 1000)
    assert list(whole.keys) == [key for each in pieces for key in each.keys]
    for joined, *own in list(zip(whole, *pieces, strict=True))[1:]:
        np.testing.assert_array_equal(joined, np.concatenate(own))
