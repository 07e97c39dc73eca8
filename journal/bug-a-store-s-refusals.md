# A store's refusals passed for outages, or failed a finished restore

**Found by** an independent check of the code against the manuals of S3, pyarrow and botocore, with stand-in stores.

| how it showed | cause | fix |
| --- | --- | --- |
| An archived backup or a wrong region exited with 75, so schedulers retried for ever. | Backups knew five lasting refusals, and took the rest for outages. The loader had the opposite list. | Both use `stores.is_outage`. Any other answer of a bucket is `Forbidden`, and not `BadInput`, which would let a restore pass over the backup as damaged. |
| With a key that may only read, a restore put the rows back and then exited with 77, without its report. | The mark that fences old machines is optional, but its handler did not expect `Forbidden`. | Any failure to write it is a note. |
| With the store's authority in `SSL_CERT_DIR`, unfinished uploads were never aborted. | pyarrow trusts a file and a folder, and botocore takes one file. | botocore gets both, joined in memory. |
| A control character in any upload's key stopped all aborts. | XML cannot carry it, and botocore asks for encoded keys only in listings of objects. | The listing asks for them, and decodes its own markers. |

A backup tries four times before it calls a refusal lasting. At first it did not, and an independent test failed one with a single `IncompleteBody`.
Listing the errors that pass is the safer way round: they are few, and follow from the HTTP status.

**Tests.** `tests/backup/test_uploads.py`. Its case that took an unknown error 400 for an outage asserted the bug, and now has the status 429 or 502.
