# Files from spreadsheets and desktops were misread

**Found by** an independent test of the clients, and by writing each kind of input again as people and spreadsheets save it.

| how it showed | cause | fix |
| --- | --- | --- |
| `12.345.678` brought the erased user 12345678 back. | Only English grouping was known. | Points and wide digits are refused in users' ids, unless other ids show that points belong to them. |
| Under `--encoding cp1252`, a file marked as UTF-8 brought `zoë` back as another user. | The mark was sought after decoding. | A code page may not contradict a mark. |
| `plays - Kopie.csv` counted twice. | Copies were known by English names. | A file with another's size, first lines and path, plus some words, is a copy. |
| A table given as `--keys-file` erased nobody, and as `--items` gave wrong names. A header shifted every column. | Each line was a name. | Lines that are mostly records are refused, and so is a header above items. |
| `--op erase` took `ticket` or `id` for the users. | Any known name made it a table of entries. | The user must be named, or the item with no line's id beside it. |
| `'ann'` was another user than `ann`, and one key with a note erased nobody. | Only double quotes, and a separator at the end, were looked for. | Both are refused. |
| `is_android` stopped a load, as a rival of `username`. | It ends in "id". | A flag is no id. |
| A stray quote swallowed the next line, if users were hashes. | Hashes share no stem. | They count as one form of key. |
| fastparquet's `item=AC/DC` was `AC`. | It escapes no slash. | A plain folder between an id's partition and its part is refused. |
| A column `data` of dates was the value. | That is scipy's name for values. | It is checked for times, as `view_time` is. |
| A sector of zeros in an ignored column hid the lines that it replaced. | Ignored columns were not looked at. | It is refused anywhere. |

**Not fixed.** pandas leaves an earlier export's files beside the new ones, exactly as an intended append does. The load sums both, and now warns.

**Test.** `tests/inputs/test_desktop_files.py`.

**Cost.** Real names of those forms need `--verbatim-ids` or a `.json` list.
