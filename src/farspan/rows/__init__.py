"""A site's rows: datasets, loads, erasures, cuts and shards.

`service` is what other services call, and `routes` what clients do, with the types of `api`.
`state` is the table in the site log, which only `commands` change, by the rules in `table`.
Rows get in through `writing`, lie in `storage` as `segments`, and get out through `reading`.
`legacy` opens the tables of earlier releases.
"""
