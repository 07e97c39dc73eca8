# One site's clocks ended a job, refused a load and made a cut late

- **Found in** the project's own records, and shown by an independent, model-run test of recorded requests.

| how it showed | cause | fix |
| --- | --- | --- |
| One of two sites leapt: its erasure fell due and refused a job. | Two sites have no majority. | Each site tells how far its time was set within the last hour. In a tie, the side that differs only by its leap loses. |
| A site whose clocks lagged called today's load `BadInput`. | It could not tell that from a mistyped day. | It answers `NotReady`, up to a year. The client calls the day mistyped if its own clock agrees. |
| A cut had rows that were sent 2 s after the submission had returned. | A job's first directive counted as prompt if wall clocks said so, and a lagging clock hid its delay. | Every submission is placed by steady clocks. |

- **Undone.** The same tie-break also dated a window's job, which otherwise waits. But a leap may have set a clock right: tests of the fix twice made the wrong site win,
  and the job committed with 40% of its rows. It now decides only when an erasure is due, which a wrong guess delays by an hour at most.
- **Tests.** tests/jobs/test_leaps.py.
- **Cost.** Every job starts one round trip later.
- **Later.** [A leap of all clocks, and a job's day in a tie](bug-leap-of-all-clocks.md).
