# One site's clocks ended or held up jobs, and made a cut late

- **Found in** the project's own records, and shown by an independent, model-run test of recorded requests.

| how it showed | cause | fix |
| --- | --- | --- |
| One of two sites leapt: its erasure fell due and refused a job, or a window's job waited. | Two sites have no majority. | Each site tells how far its time was set within the last hour. In a tie, the side that differs only by its leap loses. |
| A site whose clocks lagged called today's load `BadInput`. | It could not tell that from a mistyped day. | It answers `NotReady`, up to a year. The client calls the day mistyped if its own clock agrees. |
| A cut had rows that were sent 2 s after the submission had returned. | A job's first directive counted as prompt if wall clocks said so, and a lagging clock hid its delay. | Every submission is placed by steady clocks. |

- **The first attempt** went by the last leap, for good. A site that had once been set right then lost a tie to a wrong one, as a test of the fix found.
- **Tests.** tests/jobs/test_leaps.py.
- **Cost.** Every job starts one round trip later.
- **Still open.** If all sites leap together, days are deleted (tests/known/test_rows.py). Asking for steady time too would stop ageing for as long as any
  true correction of the clocks, and after every boot. Two sites that differ without a recent leap still wait.
  If both were wrong together, setting one right looks like its leap, for an hour.
