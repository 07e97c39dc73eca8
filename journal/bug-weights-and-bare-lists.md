# A label's weight became an entry, and a list of bare words an item

**Found by** independent tests of the connectors and the clients. 0.8.0 had fixed a part of each.

**How it showed.** XGBoost's `1:0.5 3:1` put 0.5 into column 1 if the indices still ascended. With `--unknown-items add`, `jazz|soul` went to every site as an item's name.

**Cause.** Both were judged by their spelling, which rows without labels and titles share.

**Fix.** Both are judged by whether the other reading fits the data. First pairs may be labels if their numbers count from 0 or 1 without a gap, and `--labels` or `--no-labels` then settles it. Names with `|`, `;` or `,` are lists if most of them split into items: names in the catalogue, names that stand alone in the file, or words that change places between lists.

Refusing every name whose pieces are items was rejected, since a catalogue of songs has "Hello", "Goodbye" and "Hello, Goodbye". A list whose pieces are known from nowhere still reads as a name.

**Test.** `tests/inputs/test_packed_fields.py`.

**Cost.** An svmlight file without labels whose rows all start in its first columns needs `--no-labels`. A chunk with unknown items has up to 2,000 names split for each mark.

**What a review found.** One new title such as `Paris, Texas` stopped a night. One name in that form now proves nothing, and `--unknown-items skip` is not checked, since it sends no name and reports what it left out. Words that change places count only if the lists differ in length, or routes such as `LHR|JFK` would be refused.
