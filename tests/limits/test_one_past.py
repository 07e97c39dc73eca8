"""Input at a documented limit is taken, and one past it is refused at once."""

import numpy as np
import pytest

from farspan.errors import BadInput, Refused, TooLarge
from farspan.rows.api import BUCKETS, LoadRequest
from farspan.rows.batch import Batch
from farspan.specs import ModelSpec
from tests.jobs.stage import on_stage


def row(key="key", value=1.0):
    return Batch([key], [0, 1], [1], [value])


def empty_rows(count):
    return Batch(np.arange(count), np.zeros(count + 1, int), [], [])


@on_stage()
async def test_each_size_in_a_request(stage):
    rows, jobs = stage.rows["a"], stage.jobs["a"]
    load = {"op": "add", "content": 16 * "0", "bounds": [0, BUCKETS], "columns": 0}
    await rows.create_dataset("wide", 2000)
    for limit, ask in [
        (2**26, lambda n: rows.create_dataset(f"columns{n}", n)),
        (3660, lambda n: rows.create_dataset(f"window{n}", 5, window_days=n)),
        (1024, lambda n: rows.create_dataset(f"named{n}", items=[n * "i"])),
        (1024, lambda n: jobs.create_model(ModelSpec(name=f"k{n}", dataset="wide", k=n))),
        (1024, lambda n: rows.put("d", f"key{n}", row(n * "k"))),
        (100, lambda n: rows.put("d", f"value{n}", row(value=n / 100 * 1e30))),
        (2**20, lambda n: rows.put("d", f"rows{n}", empty_rows(n))),
        (200, lambda n: rows.put("d", n * "b", row())),
        (150, lambda n: rows.begin_load("d", LoadRequest(id=n * "l", **load))),
    ]:
        await ask(limit)
        with pytest.raises((BadInput, TooLarge, Refused)):
            await ask(limit + 1)
