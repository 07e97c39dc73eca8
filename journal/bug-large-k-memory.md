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

**Not fixed.** That is still 11% over the budget, and the model is for four rounds. At k = 400 with `loss` 1e-6, eleven rounds took 1,223 MiB of 1,024. The two Gram matrices cannot go to disk. Restarting sooner under a tight budget would make a job's bits depend on the budget.

**Test.** `tests/engine/test_large_k.py`. `tests/known/test_memory.py` has what is left.

**Cost.** Open jobs of k over about 600 get other bits. A replay decodes the mixes again.
