# A cut Delta commit, an erasure by order, and wide digits

**Found by** an independent test of the clients, which had seen each once.

| how it showed | cause | fix |
| --- | --- | --- |
| A Delta commit that was cut at a line's end loaded without some of its files. | The log has no end marker. | deltalake's first line counts the files that a commit adds and removes. Fewer lines are refused. |
| `--op erase` of `case,product` erased the users with the cases' numbers. | Beside an item's name, the other column was the user, unless it was on a list of names such as `ticket`. | The list is gone. Under a header, only a user's name or `--user-column` chooses. |
| `u77` with full-width digits was another user, so an erasure missed the row. | Only ids of wide digits alone were checked. | A user's id of ASCII in either width is refused if it has any digit but 0 to 9. So is such an item among numbers. |

**Not fixed.** We did not establish that Spark's counts match its lines, so its commits are not checked.

**Test.** `test_a_delta_commit_that_is_cut_at_a_line_s_end_is_refused`, `test_an_id_with_wide_or_other_digits_is_refused`, and the case `case,product` among the erasures in `tests/inputs`.

**Cost.** Each commit since the last checkpoint is read once more. An erasure from `who,item,plays` needs `--user-column`.
