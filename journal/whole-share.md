# A site's whole share, third try

## The question

Do a cold job and three nights at k = 200 end with right answers on one site's whole share (6.75M x 8M at 1% fill) beside five small sites, and what do they and the loss of a machine cost?

[The second try](real-share.md) loaded these rows but finished no such job. [The rehearsal](rehearsing-a-share.md) finished them on a sixteenth of the rows.
Three things are still unknown: the rounds that nights need at this many rows, a round of six sites at 8M columns, and what waiting for the slowest of 129 machines costs at k = 200.

No smaller cluster answers it. The rows and their tiles take over 2 TB, and each machine has 32 GB of disk whatever its cores, so the share needs 129 of them.

## The plan, written down before the first job began

With four rounds for a large cold job, the model says 751 s for the cold job and 370 s for a night of two rounds, at these machines' speed of 1.6.
