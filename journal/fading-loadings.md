# Should an erased row fade from the loadings as fast as from the means?

**Problem.** Each night moves a mean at least a seventeenth of the way. The loadings have no such floor, so an erased row's noisy trace can stay in them for a year.

**Trial.** `estimate._lag` was kept at a sixteenth of the night's noise or more, which gives that floor. The data was 30,000 unchanged rows of about 20 ones in 1,500 columns, at k = 8. There was one draw of the noise.

| night | missed without the floor | with it |
| --- | --- | --- |
| 0 | 0.03% | 0.03% |
| 12 | 0.06% | 0.23% |
| 24 | 0.08% | 0.29% |

**Decision.** Not adopted. The floor forgets the cold job, which has the exposure of 200 nights, and so raised the miss almost fourfold. At that rate, data that now states 0.3% would be refused within a month. That was not run. A floor that holds only for some weeks after an erasure was not tried. The bug stays open, and `--cold` still removes the trace.
