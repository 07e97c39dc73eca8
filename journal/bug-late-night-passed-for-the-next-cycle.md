# A late night passed for the next cycle's, and a morning for a late night

**Found by** an independent test of the last fixes to nights.

**How it showed.** A late `mon` after `fri`, or `night-1` after `night-7`, replaced newer rows with exit code 0.
`fri-0600` after `thu-1800` was refused. Trying their neighbours showed two more losses: `week-50` after `week-01`, and
`n6` after `n8` once `n5` had been added.

**Cause.** Where a name had two readings, the site took the likelier. A number started again if it fell to a seventh,
and every number outranked a weekday. Only the last load was compared, even if that was an addition.

**Options.**

| rule | result |
| --- | --- |
| Order nights by their files' times | A late export is written last, and a copied folder has its times in any order. |
| Order them by their first runs | That is done already for a night that was found empty. It misses one whose run was late too. |
| Take only dates with a year | It is exact, but stops every program that names nights `monday` or `night-12`. |
| Let names start again once the site's clock has passed a Sunday | A backlog is loaded within a minute. |
| **Names must go up, and a name that may be late is refused** | Chosen. |

No rule can do without the names. `night-1` after `night-4` and `night-5` after `night-4` differ in nothing else.

**Fix.** A name is a load's id, so names that go round fail in their second cycle anyway. Accepting `mon` after `fri`
thus helped a program for one week at most. A name that goes down is now late, unless it turns from the last name of a
week or a year to the first. After a turn, a name between the first night's and the last one's is late too. Parts
decide in their written order, except in a date with a month. The check looks past additions.

**A wrong turn.** My first version let every name pass that went up, and so took a late `sat` after a first `mon`. It
also read `mon-14` and `tue-08` as days of the month. Each is now refused, since one of its readings is late.

**Test.** `tests/inputs/test_nightly.py`. Its case that `mon` may follow `fri` was this bug, and is now `sun`.

**Cost.** A name with two readings needs `--any-day` once: `mon` after `fri`, or `fri-02` after `thu-22`. A night from
before the dataset's first one still passes if its name is higher and not next to the turn, as `week-40` is after a
first night `week-02`. Names without a number, month or weekday have no order.

**Later.** An independent test of the clients got `jan-5-fixed` past `jan-6`, and `DAY-am` past `DAY-pm`, since names
with other words were not compared. Nights are now compared as far as they are spelled alike, and the times of day have
their order.

**A regression.** An independent review showed that my premise was too wide: `mon-11` and `mon-w2` go round for weeks
without a repeat, and their second week was refused. A name is now looked for among the earlier ones only if it skips
ahead. A week's number goes first, a day of the month counts if its weekday agrees, and a hash has no order. A test now
runs nine spellings through four weeks. `delta-6` after `full-7`, and `DAY` after `DAY-2`, still load. They are spelled
like two feeds, and like a day's last export, which must.
