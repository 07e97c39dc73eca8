# Released clients and later nodes

## The problem

The client of 0.4.0 could open no version at a node of 0.5.0: "Object contains unknown field `row_bound`". Answers repeat what users wrote, as a manifest does its `ModelSpec`
and a job's status its `JobRequest`. Those types refuse unknown fields, so that a misspelt setting is an error. Nodes sent `row_bound` and `forecast` even when nobody had set them.

The docs of 0.4.0 promise nothing either way. Their changelog begins each upgrade with "Upgrade readers", and `api.md` says that bodies have no unknown fields.
But a site has some 300 reader jobs, and one that was forgotten failed as soon as the nodes restarted.

## What nodes send

| option | result |
| --- | --- |
| `omit_defaults` on every `Spec` | Not built. It also drops `weighting`, `seed` and `centre`, which programs that speak HTTP need, and it changes what the site log stores. |
| Leave out whatever is null or false in a spec | Not built. It drops `idf` and `max_drift`, which every release has sent. |
| Let the client say its release | Not built. Released clients do not say it, so plain HTTP programs would never see a new field. |
| Mark each added field, and leave it out while it has its default | Chosen. The fields of 0.4.0 are sent as before, and no stored byte changes. A test fails if a new field lacks the mark. |

A program that speaks HTTP, and was written for 0.5.0, must now allow for the absence of those two fields. The `--json` output still has them, and so had exports [until 0.11.0](release-0.11.0.md).

## What the client accepts

msgspec fixes strictness by type, and not by call. Making `Spec` lenient would need a separate check wherever input is decoded, and a forgotten one would accept a misspelling.
So the types stay strict, and the client removes unknown fields from an answer before it converts it. Answers without a spec in them are decoded directly, as before.

Ignoring a field is wrong if it changes what a reader must compute. Such a field therefore needs a new manifest `format`, which every released client refuses.
The row bound is no such field, since readers do not apply it.

## The check

The real clients of 0.4.0 and 0.5.0 ran against two sites of today's nodes, under both policies. Both could transform, recommend, score for fraud, pickle, save and load a model.
Both could run `status`, `job list`, `job why`, `job submit --wait`, `version list`, `version show` and `version report`.
The client of 0.4.0 still refuses a model that states its `row_bound`, and a list of models that has one. Its error names the field.

## Why that last case stays

The refusal is in the released client's decoder, so a node could only hide the field from it. But the client of 0.4.0 sends no header that tells it from that of 0.5.0, or from a plain HTTP program, and those are promised the field. Hiding it from all of them would state a bounded model as unbounded. `tests/known/test_clients.py` shows the case.
