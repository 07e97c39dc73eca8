# Two mistakes that no site can recognise

## Old lines in a returning user's export

Ann has the line `ann,a,1`, is erased, and is readmitted from Monday. Monday's export has `ann,a,1` and `ann,b,1`. Either the source has kept her old line,
or she has played `a` again. The site gets the same requests in both cases, and the right rows differ. So every rule is wrong in one of them.

| considered | result |
| --- | --- |
| Keep a hash of each erased entry, and leave out its matches | It is wrong in the second case. Items are few, so the hashes would also reveal the erased row, which must be off every disk within a day. |
| Take a returning user only from additions | An addition can have old lines too. A site with nightly exports would never get her back. |
| Date each line | That is `--day-column`, which already leaves out her old lines. It needs a column that this export lacks. |

The case stays in `tests/known/test_loads.py`.

## Lines that are added twice

Two additions of equal lines under two ids are a mistake, or two equal hours. Likewise, a folder to which Spark appended twice has the same lines as a log
in which each event happened twice. Again the requests are equal, and the right rows are not. [Guessing from samples](declared-loader.md) refused sound loads.

One case can be told, since the caller has declared more. `--as-of` names an export by its date, so equal lines with an equal date are that export.
The site now refuses to add it under a second id, unless it has `--any-day`. The test is in `tests/inputs/test_repeats.py`.

The first version failed an older test: after a readmission, a new id is the documented way to bring in lines that were erased. So the rule looks only at loads
since the last readmission. An independent review found the same for a `replace`. The rule does not cover `--day`, which dates events and not an export.
