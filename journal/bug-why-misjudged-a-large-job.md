# `job why` misjudged a large private job

**Found by** the first private jobs at 40M x 8M.

| how it showed | cause | fix |
| --- | --- | --- |
| "Round 2 of about 11", in a job that took two. | Every private cold job was taken for a small one. | It expects the rounds of the last job like it, or else those that the plan would. |
| 1,389 s left, 106 s before the end. | It multiplied those rounds by the median of the last three phases of any kind, and ignored how long the present one had run. | Rounds go by finished rounds, and other phases by the last job like it. With neither, it gives no time. |
| Five nodes of idle sites had each "spent 99 s on one task". | That was the age of the leader's call, which mostly waits for other nodes and sites. | A node is named only for the time in which it has computed while most others have not. |

A first large private job still expects four rounds, and no plan can know that it will take two.

**Tests.** `tests/jobs/test_why.py`, and the last test of `tests/limits/test_room.py`.
