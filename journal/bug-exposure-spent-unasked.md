# Exposure was spent unasked, and refunded by a restore

**Found by** independent, model-run tests of the border and of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| One cold job left 127 to 210 of a year's nights. A site that had turned private spent its whole limit on one refused job. | The home planned small jobs from its own offer and the others' old reports. | Every job waits for every site's offer. |
| The same, by reading, after a quarantine or a change at an open site. | Each site judged alone whether a job was a repeat, and then offered the old allowance. | Sites report that apart from their offer, and it holds only if all do. No cold job can pay out of what the nights need. |
| A site among open ones got whole nights back by a restore. | Open sites did not witness moments. | They do. |
| So did a site whose only peers had joined after it. | Their sums began at zero. | A site that joins learns what the others have witnessed. |
| A wiped site owed 12 of 10. | It paid for repeats that had been free. | Those are no longer witnessed. |

By reading, five cold jobs that started together could also take the nights' part, as each left room only for the others' usual allowance. They now leave room for the most.

**Cost.** A small job takes one more round trip between sites.

**Left.** A wiped site cannot learn of its own renewals, or of when it joined, and pays for all. Open sites' books from before this lack the moments.

**Tests.** `tests/exposure/test_site.py` and `test_books.py`, and `test_an_open_site_witnesses_all_that_a_private_one_pays`.
