# The cut ids of 0.9.0 brought erased users back after an upgrade

**Found by** an independent, model-run test of [the fix for long ids](bug-long-ids-hid-an-erasure.md), on real nodes. In both cases `site resume --reloaded` passed.

| how it showed | cause | fix |
| --- | --- | --- |
| A second erasure whose long id began like the first one's was not listed, if the dataset's last erasure had a short id. | A site tells only what follows the witness's last note, so the cut notes before that were never told again. | Each leader's first telling starts at the first long id. |
| A second restore listed a readmission after the erasure that had followed it. | Another dataset had the same request under the new form of its id. The repeat took that form, and so passed for a newer request. | A repeat takes its form from its own dataset's past. |

**Cost.** After each election, a site sends every other one 144 bytes for each erasure since a dataset's first id of over 48 characters. Sites without such ids send nothing more.

**Tests.** `test_an_upgrade_tells_cut_ids_again_though_the_last_id_is_short` in `tests/jobs/test_lost_erasures.py`, and `test_another_dataset_s_notes_do_not_put_a_cut_readmission_behind_a_later_erasure` in `tests/jobs/test_erasure_order.py`.
