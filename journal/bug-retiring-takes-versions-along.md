# A retired site could take the last copy of a version along

**Found by** a review of the rules for retiring, from reading. The tests below then showed each case.

**How it showed.** `site retire` passed while its site still lacked a version, in five ways:

- Two retirements were pending, and each counted on the copy at the other leaving site.
- One call to the leaving site failed, so it was taken for dead.
- The site had not yet asked which versions the leaving site had, so it knew of none to wait for.
- It counted on the copy at a site that had been wiped since, and no longer listed the model.
- One remaining site had the version. That left it at one site until the copy had ended.

**Cause.** The check looked only at the sites of the present command, and guessed from one call that a site was gone for good.

**Fix.** No site whose retirement this one was ever asked to consent to counts as a holder. No timeout can tell a dead site from one that is away, so a last copy is now given up only with `--accept-loss`.
A second copy, and the leaving site's list, are waited for only while that site answers. If it does not, the second copy comes from the remaining holder, just after the retirement.

**Cost.** The command can take 5 s longer, and exits with 75 in more cases.

**Left.** A site that has never heard the unreachable site's list cannot know what it gives up. It must be able to retire a dead site, so it does.

**Tests.** The last four of `tests/backup/test_joining.py`.
