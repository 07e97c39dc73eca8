# Nights among additions were refused in order, and taken when late

**Found by** an independent, model-run test of the [fix for late nights](bug-late-night-of-another-series.md), on real nodes.

| how it showed | cause | fix |
| --- | --- | --- |
| A late `full-7 --full` dropped the addition `delta-8`. | Only another series' nights that replace were looked at. | Its additions count too, but not a night's own parts, such as `jan-5-2`. |
| A late `delta-6` brought back a user that `full-7 --full` had dropped. | Only stored rows were protected. | After a full night, it is refused whatever its users. |
| A late addition `delta-6` counted twice after `full-7`, and so did a dated one after `ingest --full --as-of`. | Only names of one spelling were compared. | Dates are compared too. So are the two series, if the night had been sealed without files. |
| The addition `01-03-2026` was refused after the full night `28-02-2026`, which 0.9.0 took. | Names that have no order were compared. | They are not. |
| So was `week-02` after `week-52` and a week without files. | A name that had gone round looked late. | An addition without a date is late only if the site had passed its place before the full night. |
| So was `week-40` after weekly additions from `week-02` on. | `week-02` looked like next year's. | It is not, if a night between them follows it. |
| `delta-nov-30` stopped `full-jan-7`, and let a late `delta-jan-6` replace it. | Last year's names passed for later ones, and for proof that the series are numbered apart. | A night in between excuses them too, and only each other series' newest night is proof. |
| Following a refusal's advice counted later additions twice. | It said to load all later nights again. | It says for which users. |

**Two mistakes.** I first let a night in between excuse any name that seemed ahead. An independent test showed that a late
addition `day-365` then let `day-001` replace `day-003`. Within one series, the rule now holds only for a higher week.
The same test showed that one series' additions passed for proof that all were numbered apart, so each is now judged alone.
Counting additions then refused more nights that were in order. So a counter is no longer compared with a week or a time
of day, and names from before a turn excuse each other. A series that goes round can still need `--any-day` again.

**Test.** The last four in `tests/inputs/test_nightly.py`.

**Cost.** A series with its own numbers may need `--any-day` once after another's additions or full night.

**What is left.** A late addition still counts twice if it was loaded by `ingest`, if the later night replaced rows without
`--full` or had only erased users, or if it has no date and the site has no sign of its place. A later export need not have an addition's lines,
and refusing on a guess stopped nights that were in order. `tests/known/test_loads.py` has three of the cases.
A late `full-14` drops `delta-15` if the deltas began with `delta-7` after `full-7`, since `full-1`, `delta-1`, `delta-3`,
`full-2` is in order and looks the same. As in 0.9.0, additions from before a new year can stop a night that is in order, if its name has no year.
