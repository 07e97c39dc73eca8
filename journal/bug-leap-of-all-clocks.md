# A leap of all clocks deleted a window, and a leap of one of two sites held up its jobs

- **Found in** the project's own records, and shown by an independent, model-run test of recorded requests.

| how it showed | cause | fix |
| --- | --- | --- |
| All sites leapt 30 days ahead and back, and today's rows were gone. | Deleting asked only wall clocks. | It also needs every site's *carried time*, or a window's worth of newer days. |
| With two sites, a window's job waited while one was two days off. | Two sites have no majority. | The carried times vote too, so three of four decide. |
| Two sites that leapt in turn ended a job before its deadline. | One poll read them at different moments. | The same majority must say so in two polls. |

**Carried time** (jobs/carried_time.py) starts from the site's wall clocks at its first start, and goes on by steady clocks, through the site log. It follows small steps at no more than
twice the true rate, so they add up to no leap. It stands still while all machines are off. That, and a true correction of the clocks, look like a leap, so one that has stood for a week is taken over.
Nightly loads end the wait sooner. They are counted by days, not by the newest date, which a loader with the same wrong clock could have given.

- **Earlier attempts.** A tie-break by the last leap picked the wrong site when that leap had set a clock right. Carried times first did too, as an independent, model-run test showed: after a power cut of both sites they had stood still, and sided with a clock that had stopped. So they now vote only against a leap that a running node saw.
- **Tests.** tests/jobs/test_carried_time.py.
- **Cost.** One log entry in five minutes. After a true step forward or a power cut of a whole site, days stay up to a week longer, or about a day with nightly loads.
  Moving a simulation's wall clocks no longer expires days by itself.

## Full disks

At first, a site whose disks were full believed a leap of up to three days. It can load no newer day, so after a long weekend without power it would have taken no rows for up to a week.
But a leap looks the same as that weekend, and then deleted a window's two oldest days for good.

No rule can tell the two apart, and the admin can. So the exception is gone, and `rows expire --through DAY` drops days that have left the window by the site's own clocks.
Days still expire on full disks as time really passes. `tests/jobs/test_full_disks.py` has both cases.
