# A recovering site guessed whether an erasure was a repeat

**Found by** independent tests of restores and of the clients' record, and by the seeded test below.

**How it showed.** A restore had lost an erasure and the readmission after it.

| the operator then sent | 0.8.0 | now |
| --- | --- | --- |
| a new erasure without an id, and what the list showed | The user came back. | The lost erasure stays listed, and the user stays out. |
| the repeat twice without an id, or once under another | The user stayed out, and the replayed rows were dropped. | The readmission is refused until the operator says `--after` or `--before`. |
| a new erasure, and then a readmission of which no site had a note | The user came back. | Likewise. |
| repeats under new ids, before a second restore to the same backup | Each counted as a later request, with either wrong result. | A repeat's note has the id of its original. |
| erasure, readmission and the same erasure, all without ids | The readmission was asked for again. | The replay passes. |

**Cause.** A repeat and a new request are the same message unless the id tells them apart. The site guessed, and did not record its guess.

**Options.**

| option | verdict |
| --- | --- |
| `--replay` on every repeated erasure | It breaks every replay script, though the answer matters only if a lost readmission has the same key. |
| In doubt, keep the user out | That was the second row. The replayed load then drops rows for good. |
| Count the copies against the lost ones | Tried. An earlier retry raises the count, and the seeded test revived a user. |
| **Refuse the readmission while a doubt touches its keys** | Chosen. Nothing has been lost at that point. |

**Left.** One erasure without an id, followed by the readmission, is the documented replay, and is taken for it. If it was a new request, and the operator skips the lost erasure that both the records and the list show, the user comes back.
Likewise, a key's only erasure counts as older than a readmission without a note.
So does every erasure if no witness has kept its past. We first asked there too, and that stopped a lone site's exact replay in `tests/inputs/test_random_loaders.py`.
[A later fix](bug-a-guess-revived-an-erased-user.md) removed these guesses. After two restores to one backup without ids, about one history in 500 lists a step once too often.

**Cost.** A replay that uses other ids, or sends one list twice without any, stops at the readmission with a question.

**A related bug.** In a dataset that was declared again, a repeated erasure counted anew, but the repeated readmission found its old id and did nothing. It now counts anew too, if an erasure before it did.
Our first fix let it undo a newer erasure, as an independent test of that fix showed. Every erasure since its original now overrules it. That test also found that the drawn ids of `ingest --op erase` were taken for given ones.

**Tests.** `tests/jobs/test_doubtful_erasures.py`, and `test_no_id_and_no_retry_changes_the_outcome` in `tests/jobs/test_erasure_order.py`.
