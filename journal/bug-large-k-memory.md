# A large k passed the memory budget, and the plan did not know

**Found by** an independent test of the engine.

**How it showed.** At k = 800 on tiny rows, the coordinator's leader held 2,781 MiB of a budget of 1,536. The plan said 421.

**Causes,** by `tracemalloc` on real nodes:

- Every node kept each round's decoded mixes in the closures that a replay needs: 300 MiB after four rounds, and growing with each.
- A sum of Gram rows held one copy for each task and each node, and made another for each addition.
- The deciding node kept all sites' unpacked messages, the old span and the round's sums during its eigenproblem.
- A last round searched four blocks where others search three, which nearly doubles LAPACK's work space.
- Neither the budget nor the plan counted any of this.

**Fix.** A `Mix` is decoded on demand, and dropped after its round. Sums are added in place, and the decider lets go of what it has used. A last round's span stays within 3,072 directions, or three blocks. What is left is modelled in `runtime/memory.py`: it comes out of the room for cached state, the plan states it, and a job is refused if the budget cannot hold even one round.

| after | the leader's peak, MiB |
| --- | --- |
| nothing | 2,781 |
| mixes on demand, sums in place, and the decider's leftovers (while traced) | 2,229 |
| dropping the mixes before the decision, and counting the solver in the budget | 1,874 |
| the narrower last span, and freeing the round's sums | 1,703 |

**What that left.** That was still 11% over the budget, and the model is for four rounds. At k = 400 with `loss` 1e-6, eleven rounds took 1,223 MiB of 1,024. The two Gram matrices cannot go to disk. Restarting sooner under a tight budget would make a job's bits depend on the budget.

## Keeping the budget, or refusing at once

Three more causes showed when we compared resident memory with the bytes in use.

- A job always got 192 MiB for its tasks and cache, even if the libraries and the solver had left nothing. It now gets 32.
- The heap never shrinks, and matrices that grow each round fit none of its gaps. If less than half of the budget is spare, arrays of a megabyte now go straight back to the kernel.
- The basis could reach nine blocks, but the model counted five. It now restarts at 3,200 directions or three blocks, whichever is more. That depends on k and not on the budget, so bits stay repeatable. The model counts that deepest basis.

A job is refused at once if the budget cannot hold what cannot go to disk. The table has the highest node's peak in MiB, one run each.

| job | budget | before | arrays go back | and 32 MiB | and the shallower basis | needs, by the model |
| --- | --- | --- | --- | --- | --- | --- |
| open, k = 64, 400,000 columns | 256 | 444, while compiling | 350 | 247 | | about 250 |
| open, k = 400 | 512 | 696 | 644 | 537 | | about 850 |
| open, k = 400, ten rounds | 512 | | | | 855, while compiling | about 850 |
| open, k = 200, ten rounds | 256 | | | | 389 | about 420 |
| open, k = 800 | 1,536 | 1,603 | 1,580 | | 1,358 | about 1,440 |
| private, k = 200, 400 and 800 | 256, 256 and 1,024 | | | 293, 524 and 1,477 | | about 320, 600 and 1,680 |

Refusing in the round that would pass the budget would refuse fewer jobs, but only after most of their work.

**Not fixed.** An idle node takes 137 MiB, so no budget under about 200 MB is kept. Such budgets still run modest jobs wholly from disk. Compiling kernels, which a node does the first time that it needs each, adds about 100 MiB that the refusal does not count. Nor does it count the wider blocks of a flat spectrum, or the messages of many sites.

**Test.** `tests/engine/test_large_k.py` and `test_budget.py`. `tests/known/test_memory.py` has what is left.

**Cost.** Open jobs of k over about 230 may get other bits, and send a restart's mix more often. A replay decodes the mixes again. Jobs that would have passed their budget are refused, and so are some that would have ended in few rounds within it. Under about 0.55 GB, jobs use the disk more.
