# Checking every field that crosses a border

**Problem.** [The byte estimate](bug-byte-estimate-read-the-rows.md) carried an exact figure of the rows in a control message. The proof covers only a job's sums, and nothing listed the rest.

**Choice.** `tests/leak/crossing.toml` lists every call that a node serves to other sites, every field within those, the packets' fields and the kinds of message. Each has a model-labelled class, such as public or released.
`tests/leak/test_fields.py` starts a node, walks the types of what it serves, and fails if they differ from the list. It cannot see a listed field get a new meaning, or look inside bytes and free text.

## What the list showed

| field | finding |
| --- | --- |
| `Footprint.free_disk_bytes` | **A leak.** Any site's dry run got a node's exact free space, so two dry runs showed the size of a load or an erasure between them, to a block. It is now rounded down to seven bits and to whole MiB, before the fit is judged. A job that would fit only in that last 2% is refused. The second test of `test_fields.py` shows it. |
| `Capacity.rows`, `.entries`, and the shares, estimates and footprints from them | They are rounded to a quarter octave, and unpaid. One row shows only if it takes a figure across a step. The docs list this as outside the guarantee. |
| The message `start` | It has the site's numbers of rows and entries, which the docs also list. |
| Notes of erasures | They are encrypted, but their lengths show about how many keys were erased. |
| Reasons and findings | An unexpected error crosses only as its type. The error that states one row's length comes only from loading. The texts of other errors were sampled, and not all read. |
