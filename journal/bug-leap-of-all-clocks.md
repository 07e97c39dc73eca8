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
- **Still open.** While a site's disks are too full to take rows, a leap of up to three days is believed, since such a site can load no newer day and must be able to make room.
  That can delete the two oldest days of a window (tests/known/test_rows.py).

## Why the case of full disks stays open

Two demands meet on one input. A full site whose wall clocks, like all others', have moved on by three days must delete the days that have then left the window, or it never gets room back.
And it must keep them if those clocks are wrong. No node can tell the two apart: the site takes no newer day, and its steady clocks have not moved in either case. Moving the files aside would free nothing.

Dropping the exception is a change of three lines in `jobs/calendar.py`, and would end the loss. Days would still expire on full disks as time really passes. But after a power cut or a true correction of the clocks,
a full site would take no rows for up to a week, unless an admin gave it more room or deleted something. The fault test of expiry on full disks, which moves only wall clocks, demands the deletion, so the exception stays.
