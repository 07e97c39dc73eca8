# An erasure with a stray character missed its user

**Found by** an independent, model-run test of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| `client.rows.erase` accepted `"ann\n"`, and `ann` stayed. So did `rows erase` with such an argument, and `ingest --op erase` with such a typed table. | Only `--keys-file` looked for white space around a key, and Python calls had no check at all. | All use `first_doubtful_key`. The commands refuse such a key. A Python call saves the erasure, and then raises unless every key had a row. |
| `ingest --op erase` refused pandas' default `,user_id` and `0,17`, and advised `--delimiter tab`. With that, it erased the key `0,17` and exited with 0. | Names are matched by their letters, so the unsplit header passed for `user_id` under every delimiter. | A header proves a delimiter only if that splits it. An unsplit header that holds another delimiter is refused. |

**Why not trim.** A batch can store `ann ` beside `ann`, and an erasure of the wrong one cannot be undone.

**Why Python saves first.** Programs may have stored padded keys, and their erasures must still take effect. A refusal at the site could look for the trimmed key's row. But it would miss a user who has no row yet, and would block the repeat of an old erasure after a restore.

**What remains.** A `.json` list and a batch sent with `put` or over HTTP are taken exactly. A key in the wrong case is just another key. Only `found` shows these.

**Test.** `tests/inputs/test_stray_keys.py`.

**Cost.** A program whose keys truly look damaged must pass `verbatim_ids=True`, or it gets an error whenever one of them has no row.
