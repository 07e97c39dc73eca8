# A late night named `jan-5`, by a range or by the hour replaced a later one

**Found by** independent tests of loads and of the clients.

**How it showed.** `nightly` loaded `jan-5` after `jan-6`, and `20270108T020000` after `20270108T140000`.

**Cause.** A night was ordered only by the first whole date in its name.

**Fix.** The site compares a new night's name with the last comparable one, at the beginning and at the commit. The
latest date in each decides, and then, in names of one shape, their months, numbers and weekdays. Refusing such names
would have been shorter, but would have stopped programs that work.

**A regression.** An independent review found `week-01` refused after `week-52`, and `1pm` after `12pm`. A number without
a date or a month may now start again: it does if it falls to a seventh of the last. My first rule, a fall by a third, let `night-1`
replace `night-4`, and it ranked weekdays above numbers.

**Test.** `tests/inputs/test_nightly.py`.

**Cost.** Names without a year repeat, so a night that is over four months or two weekdays late passes for the next
cycle's. Numbers that count down need `--any-day`.
