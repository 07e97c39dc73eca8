# Good nights were refused once their spare exposure was gone

**Found by** a run of `benchmarks/realistic_nights.py counts --seed 1601`.

**How it showed.** Of its 14 nights, 5 were refused on real nodes, and 9 in one process. Most of those missed under 0.2%. The night on which a farm of bots arrived missed 5% once its cost was accepted, and was outside its bound.

**Cause.** A night of a 30-day window has a usual exposure of 0.177, but a quiet one spent 0.237. Its pass took 0.092, while the fresh search, the hidden parts and the closer look came out of the spare exposure. After a cold job that spent 4.0, that was gone by the tenth night. The measurement of crowds needs only 0.002 to 0.009, but was then skipped, and `unseen_cost` rose to 4 to 9%. Later nights inherited the raised cost.

**Fix.** In `Course.run`, a night's pass gives up exposure until one usual night's is spare. It keeps at least 0.015 and a tenth of the usual exposure, or half of its own if the catalogue has changed. All that it has given up may go to the measurement of crowds, if that can avert a refusal. A job whose pass gives up nothing decides as before. That covers cold jobs, nights under an `epsilon`, nights of a year's budget, and nights with enough to spare.

The first part alone mends the benchmark, but not a night that begins with nothing spare. Letting further passes start on less spare exposure changed nothing in the benchmark, and was left out.

**The noise.** The arithmetic's `VERSION` is now 20. That number was also a label of the noise's key, so raising it would have redrawn the noise of every seeded test, and [about ten of those fail for another draw](bug-tests-followed-the-cpu.md). The label is now fixed at its last value. A site loses nothing by that, since its key also follows the whole fingerprint, which holds `VERSION` and a hash of the solver's source. `tests/engine/test_masks.py` shows that the fingerprint changes `Source.snapshot`, and `tests/privacy/test_noise.py` that the snapshot changes the noise. Only rehearsals, which have no privacy, keep their noise from one release to the next. The figures that fail for other draws are still open, in `tests/known/test_other_draws.py`.

**Test.** `tests/privacy/test_spent_spare.py`. No night of these runs was refused or outside its bound:

| sequence | seed | where | the cold job's exposure | missed on the worst night |
| --- | --- | --- | --- | --- |
| `counts` | 1601 | real nodes | 3.68 | 0.195% |
| `counts` | 1601 | one process | 4.39 | 0.205% |
| `counts` | 2750 | real nodes | 2.75 | 0.181% |
| `crowded` | 1601 | one process | 3.16 | 0.213% |
| `thin` | 1601 | one process | 1.77 | 0.122% |

Real nodes draw their own secrets, so only the second run repeats the noise of a run that failed. The cold jobs of seed 2750 and of `crowded` left much to spare, so those runs say little about the fix.

**Cost.** A night with little to spare has a noisier pass. The fourth night of the second run missed 0.13%, where it had missed 0.11%. A site's nodes restart together in an upgrade from 0.9.0, as they must for any change to the solver's source.
