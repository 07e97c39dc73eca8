# A header with digits was read as data

**Found by** an independent, model-run test of loading.

**How it showed.** A file with the header `isbn10,user_id` was read as one without a header. Books became users, and users' addresses became items at every site, with exit 0.

**Cause.** A first line with two digits in a field counted as data, whatever its other fields said. The check for swapped columns passed over all numbers.

**Fix.** Such a line needs `--header` or `--no-header` if it has a usual name, or if all of its fields look like words. Numbers of nine digits or more count as signs of a swap.

**Test.** Those of digits and of long numbers in `tests/inputs/test_one_reading.py`.

**Cost.** A file of two columns without a header that starts like `ann85,jazz` needs `--no-header`, as `ann,jazz` did.
