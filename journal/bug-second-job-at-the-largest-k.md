# A model with k = 1,024 never got a second version

**Found by** an independent test of the engine.

**How it showed.** Each later job computed to its end, and was refused because "a command to table versions has 8564102 bytes".

**Cause.** A manifest with a parent holds two k x k matrices of float32. At k = 1,024 they alone fill the 8 MiB that the site log took in one command.

**Fix.** The site log takes 16 MiB. Moving the matrices out of the manifest would have changed a format that released clients read, and the old limit guarded no other format.

**Cost.** None for smaller models.

**Tests.** `tests/engine/test_largest_k.py`.
