# A second walk through the manual, with an outage and a restore

The manual was rewritten after [the first walk](manual-walk.md), and jobs can now go on without a
site. To see whether the pages are still enough, a model that had read only the README, `docs/` and
`--help` followed them from a fresh clone, at commit c0a12c65. No person took part.

## What was run

The data was generated: 400 items, and 20,000, 12,000 and 5,000 users at three sites. One site
exported Parquet parts with a time column, one gzipped CSV, and one CSV with semicolons, a byte order
mark and CRLF. Nine nodes ran as plain processes on 127.0.0.1, and shared two cores. Each time is from
one run.

| step | time |
| --- | --- |
| The README's `fit`, including its compilation | 41 s |
| The first start of the nine nodes | 6 min 40 s |
| A night, from the command to its version, under `private` or `secure` | 2 to 10 s |
| A node with an empty disk, from its start until it is ready | under 10 s |
| A backup; a restore after all of a site's disks were deleted | 1 s; 2 s |

Seven nights committed: six under `private`, of which one lacked a site, and one under `secure`. The
walk also had scores, a reader program, an erasure, and the README's simulator example. No command of
the manual failed, and no loss or wrong answer was seen. The components were not compared with exact
PCA. systemd, S3 and separate machines were not tried.

`fit` was also given 58 variants of one CSV file, as spreadsheets and people write them. It read 30 as
expected, refused 18 with a message that named the cause, and gave another result for the 10 whose
content had been changed on purpose.

## What had to be guessed

| finding | change |
| --- | --- |
| Nothing said how to run real nodes on one machine. Each of the nine compiled every kernel for itself, and `node health` said only "does not answer". | The deployment page has a trial on one machine, which compiles once. `node health` names the compilation. |
| The deployment page did not show where `secure` is chosen, or how to change a policy. | It shows both. |
| Under `secure`, the runbook's consent succeeded, and the night was refused only at its deadline. The rule was in the last paragraph of another page. | The runbook, that page's first paragraph and `site consent --help` state it. The command still accepts such a consent. |
| After a restore, `site resume` listed the lost erasure, and the lost loads only once that was repeated. Both are to be repeated in one order. | It lists both at once, with their times, and step 3 says to ask it. |
| A rerun of `nightly` after the consents waited for the whole deadline again, and the runbook's faster command did not wait for the night's seals. | The runbook says so, and its command has `--seal`. |
| `site list` showed only the site's own consent, which looked as if the other's were lost. | The page and the help say so. |
| Replacing a lost disk was one sentence under "Changing nodes", and not in the runbook. | The runbook has a section. |
| Whether daily files add up or replace each other was spread over three sections. | The loading page begins with a table of the four kinds of export. |
| The status called the first nights' versions unusual, because the window was filling. | The page on drift says to expect that. |
| The status said "Jobs wait for it", and not how to go on. A missing seal's remedy was `rows seal`, and `job why` asked for a new id, although the user runs `nightly`. | They name `site consent` and `nightly`. |
| After the change to `secure`, the status still said that a row bound had scaled rows down. | The line names its job. |
| A configuration passed as a profile was an "unknown field `data_dir`". `model set` said "not yet at us", and a plan "1 rounds". | All three are reworded. |
| `fit` wrote `idf.npy` without `--idf`, `model set` away from the home exited with the code for a missing role, and a backup created a mistyped folder. | The pages say so. |

The same model then followed the changed pages on a new federation, with a held-back version and a
night during which a node had no disk. Every command worked. It had read the source by then, so that
is weaker evidence.

## Shortening

The goal for all of `docs/` was 25,000 words by `wc -w`. The 18 pages on using and running farspan
went from 19,855 words to 18,242, with the additions above, so **the goal is missed again.** About
1,000 of the words that went are now under "The rules in full" of their decisions, where they stay
promises. Most others repeated such a section, another page, a docstring or `--help`.

| option | result |
| --- | --- |
| Rare cases in the journal, where the command's message gives the remedy | Taken, mostly for loading, backups and absent sites. |
| Moving the HTTP API or the Kubernetes steps out of `docs/` | Rejected. It would lower the count by 3,000, and leave as much to read in a worse place. |
| Dropping the reasons, or the sections on zones, recovery and changing sites | Rejected. An operator needs them when there is no time to search. |
