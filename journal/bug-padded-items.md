# Padded items became other items

**Found by** an independent, model-run test of the clients.

**How it showed.** Two sites exported one CHAR(8) column of items, one as CSV and one as Parquet. `nightly` added `jazz` with four spaces beside `jazz`, and exited with 0. The sites then shared no column.

**Cause.** CSV fields and `--items` are trimmed, but typed tables are not. Only users were checked for padding.

**Fix.** A new item is refused if it differs from one in the catalogue only in the spaces around it, whichever of the two has them. Trimming would part padded items from the columns that they already have, and refusing all padding would stop datasets whose exports are all padded alike.

**What remains.** The check needs one spelling in the catalogue. Two sites that first add an item at the same moment can still add both spellings, as `tests/known/test_loads.py` shows.

**Test.** `tests/inputs/test_padded_items.py`.

**Cost.** A load with new items trims the catalogue once. Two items that truly differ only in such spaces need `--verbatim-ids`.
