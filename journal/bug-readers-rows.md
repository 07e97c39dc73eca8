# Readers' rows were scored wrongly, or not at all

**Found by** an independent, model-run test of readers.

| how it showed | cause | fix |
| --- | --- | --- |
| A pivot with an item called `books` scored every user as an empty row. | That name and the index `user` made it a long table. | It is wide if that column holds numbers and the labels are items. If the numbers are items too, it is refused. |
| `fraud_score` counted a pivot's `user` column as an unknown item. | It was one. | It is left out. |
| `{199: 5}` scored column 199, though an item `"199"` existed. | Integers were checked only if most of a sample of names were numbers. | They always are, but for a count from 0 that is mostly no item's name. |
| A table that was loaded with `--index-base 1` was scored with every item shifted. | The model did not know the base. | Each site's cut lists the bases of its tables. Unless all are 0, `LongTable` needs `index_base`. Assuming it would have shifted the tables of programs that subtract it themselves. |
| A list of item numbers, a table without a header, or a transposed matrix got scores. | Every narrow matrix was padded. | The cuts have the dataset's first width, and anything narrower is refused. So are up to 4 columns for a model of 20. |
| `reconstruction_error` was off by 7e-6 of the distance, and beside a mean of 1e6 by 1e-2. | It took the components for orthonormal, and expanded the square. | The manifest has their Gram matrix. A row's own items are centred first, and the rest is summed exactly if it would cancel. |
| `fraud_score` was not the documented formula. | The page said "correlation" for a partial one. | The page. Plain correlation [cannot tell fraud](fraud-score.md) where some users are busy. |
| A model raised `RuntimeError` in a thread that outlived the main one. | Python's pools then take no work. | The caller does it. |
| `LongTable(user_column=1)` and `dok_matrix` failed. | The first took only text, and the second is a mapping. | Both are read. |
| `python -m build reader` failed. | The source distribution lacked `../src`. | It gets a copy. |

**Test.** `tests/client/test_readings.py` and `test_known_columns.py`. The build has none, as it needs a newer setuptools than the tests have; its wheel was compared with one built directly.

**Cost.** In a dataset with names, each integer that is new to a model is looked up once. A manifest grows by 4 k² bytes.

**Not covered.** Sites have no Gram matrix of older versions, no bases of older loads, and no first width of an older dataset without names.

## What a test of these fixes found

It was independent and model-run. The tests are in `tests/client/test_readings.py`.

- Integer ids were read as columns if a batch had every id from 0 up, since ids at their own column counted as no item's. Now only all of the columns pass, and only if under half are names.
- A dataset that was declared with 4 columns and widened refused its first matrices. The guess that they are tables now applies only if the first width is unknown.

## Rows with two readings

These were in the project's own records. The tests are in `tests/client/test_two_readings.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A transposed matrix, lists of item numbers, or a table without a header got scores if the dataset had once been that narrow, or its first width was unknown. | Only the width was looked at. A dataset that starts with one item has been every width. | A narrow matrix is refused if it has a row for each item, if no row repeats a number and all could be items, or if its few columns start with ids. Padding it says that it is a matrix. |
| A sorted Arrow table numbered its users by the new order. | It keeps the range of a frame's index in its metadata, which no sort changes. | An Arrow table in memory is refused if such a range is its user, item or value. |
| `LongTable` took an Arrow table's items for its users, where `ingest` did not. | Arrow stores a frame's index last, and only `ingest` knew that. | Both use `pandas_index`. |
| A table of an svmlight file's indices was scored with every item shifted. | Only tables recorded their `--index-base`. | Every load does. |

The *file* of such a table, and a transposed matrix from before the last items, have [their own entry](bug-two-readings-left.md).
