# Tests were eased after they failed

**Found in** the project's own records. The verdicts are those of an independent, model-run review, which read each diff against the docs and the code.

| commit | what was eased | verdict | now |
| --- | --- | --- | --- |
| c53b552 | A wait between two sites' leaps | **Hid a fault, which is open.** See below. | The wait stays, and tests/known/test_clocks.py shows the fault. |
| b8b80ea | With two sites, a leap ended after 8 s | **Hid a fault, which is open:** one site's leap holds up the night. [A fix was undone](bug-one-sites-clocks.md). | The leap lasts the night again, so expect a campaign with `--sites 2` to fail. tests/known/test_rows.py shows the fault. |
| b8b80ea | 120 s for erased rows to leave an old disk | Hid a fault. | abe592f had restored the check. |
| 3469a98 | No check of ledgers under power loss | Hid a fault: payloads left before their lines were synced. The rest of that commit is stricter. | abe592f had restored the check. |
| a650766 | A valid load's `BadInput` was retried | Hid a fault: a lagging site called the day mistyped. [Fixed](bug-one-sites-clocks.md). | ce94809 restored it. The campaign's nights had the same retry, which is gone too. |
| 5c7888b | `test_bulky_nights_lose_no_items…` kept an old allowance | Hid a fault: at a year's pace, four nights lost 1.2% of the items, against a limit of 1%. | It runs at both allowances, and loses 0.6%. |
| 9b5a332 | Noisy rounds could have any cost | Not needed today: the night reported 0.33%. | The default limit applies again, but for a parent that is weak on purpose. |
| bc1c186 | A month's last version needed 85% of the best variance, for 90%; its noise was seeded | The old limit was wrong for a model that accepts any cost, but the new one was looser. | Open sites need 90%, and have 95.0%. Private ones need 85%, and 90% less the reported cost. They have 89.0%, and report 6.6%. |
| e094b1e | 80% of the real items had to be published, for 95% | The old limit was wrong: nothing promises it, and the commit that added it gave 89%. The new one was slack. | It is 88%, for a measured 89.6%. |
| f7202b5 | The admin makes a full load, which may refuse a job | The old test was wrong: the manual already asked for that load. Versions are held to the same rows, and 3469a98 narrowed the excuse. | Unchanged. tests/rows/test_losses.py checks that batches are named where they can help. |

## Two leaps in turn

A poll of the time reads each site once, over up to 3 s. If it reads a job's home while that site's clocks are ahead, and a second site after the home's have come
back and its own have leapt, it hears a majority that never existed. The job is then refused before its deadline. No row or version is lost.
Reading the home's clocks again after the poll should mend this for three sites. That has not been tried.

## Two things that the limits do not show

- The tenth of the items in e094b1e's test that stay unresolved have about 64 rows each, like the rarest published ones, whose true cosine is 0.55.
  Their noised spreads came out low, and their lines stay at zero. The version says truly that they are unresolved.
- The bulky nights' medians are now of the published items. The rarest fifth used to be under half resolved, so its check compared zero with zero.
  Its published items are rated 0.53 for a true 0.39, against a limit of 0.15. At d0589ea they were rated 0.47.
