# Frames were refused for an unused column, and for days as categories

**Found by** an independent, model-run test of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| `Client.ingest` refused a pandas frame with a column of notes that mixed numbers and text. An integer beyond 64 bits there raised `OverflowError`. | The whole frame was converted to Arrow before its columns were chosen. | Such a column becomes one of gaps, so its name still counts when roles are chosen. The load is refused only if it reads that column. |
| A polars Categorical as `--day-column` was refused with "array_take has no kernel". | Its categories are string views, which Arrow cannot take from. | Each chunk's categories are cast to plain text first. |

**Test.** `tests/inputs/test_frames.py`. It builds polars' column type with Arrow, since polars is no dependency.

**Cost.** A frame that has such a column is converted up to three times.
