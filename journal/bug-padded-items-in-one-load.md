# The check of padded items ignored an option, and missed twins in one load

**Found by** an independent, model-run test of [the fix to padded items](bug-padded-items.md).

| how it showed | cause | fix |
| --- | --- | --- |
| With `--day-column`, `jazz ` beside a known `jazz` was refused even with `--verbatim-ids`. So was `jazz\|soul`. | A history checks its files, and then stages each day's lines. That step checked them again, without the option. | Only the files are checked. |
| One night had a new item in CSV, and padded in Parquet. It became two items. | New items were compared only with the catalogue. | If a load trims some of its tables and not others, its new items are compared with each other too. |

Two spellings in typed tables alone still load, as two items. There the export has both, and refusing them would stop files that have always loaded.

**Not fixed.** A site's padded item can wait for the catalogue while the owner adds the trimmed one. Its entries then never count, and a rerun of that load is refused. Awaited names do not leave their site, so the owner cannot compare them.

**Test.** The last three of `tests/inputs/test_padded_items.py`. `tests/known/test_files.py` has what is left.

**Cost.** A load that mixes CSV with typed tables trims its new items again for each chunk that has some.
