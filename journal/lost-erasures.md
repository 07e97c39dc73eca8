# A restored site repeats its erasures before it resumes

Release 0.8.0 changed the rules and limits below; see [one state for a loss](one-state-for-a-loss.md).

## The problem

A site that is restored from a backup has its erased users back, and no bar against their keys. `site resume --reloaded` took the admin's word that all erasures had been repeated.
In a trial with two sites, one erasure and a restore of the disks, the command succeeded, nothing named the erasure, and the user was in the next version.

The other sites did remember each erasure's day, in 252 lines with a sealed secret for each node. But that only dated a repeat; nothing asked for one. Erasures now have no date, and only their order against readmissions counts.

## What the other sites keep

| option | why not |
| --- | --- |
| A count. | Any other erasure makes it up, and it cannot say which one is missing. |
| Digests of the ids. | An erasure without `--id` has a random one, which the admin cannot repeat. The right id with other keys would pass, and an id like `erase-ann` can be guessed. |
| Digests of the keys. | Another site could confirm that a user whom it knows was erased here. |
| The keys, encrypted, so that the site repeats them by itself. | No key may leave a site, and they would outlast their own erasure. |
| **An encrypted note of the id, the time, the number of keys and a digest of them.** | Chosen. |

Each note is padded to 128 bytes and encrypted with AES-SIV, under a secret that the site draws at its first start, so that every backup has it. The others learn the number of notes, and when they arrive.
The restored site learns which erasure is missing, and knows its repeat by the digest, under any id. A wiped site has lost that secret, and can only count.

## The rules

- **A note follows a mark.** A site sends a note only once the other has a later mark of its log. So a site that has lost a note's erasure also finds the loss.
- **A site with an open loss sends none.** Otherwise an empty site would wipe the others' memory, and a repeat in the wrong order would be remembered as the right one.
  Once it has resumed, its own list replaces theirs, so an erasure that was given up is not asked for again.
- **The site fetches the notes as it catches up.** So `status` lists what is missing from any node, and `site resume` needs no other site then.
- **Order.** The last erasure or readmission of a key decides. So of equal steps only the last is needed, erasures that follow each other may change places, and all that follows a missing step must be sent again.
  A seeded test repeats steps at random until nothing is missing, and compares every key's state with the lost one.

`--accept-loss` is refused too. An admin who gives up a day of loads has not thereby chosen to bring erased users back. But records can be lost, so `--accept-lost-erasures` goes on, and every later manifest shows it.

## Limits

No site can remember what it was never told: an erasure in the site's last second, one made while it was cut off or had an open loss, or one that an earlier release made.
Each keeps the newest 10,000 notes of a dataset, which is 1.4 MB. A repeat that changed nothing has no note, so a nightly list of the same keys costs one.

In 0.5.0, no erasure that changed nothing had a note, or counted at a wiped site. In a fault campaign, a new erasure then covered the keys of two lost ones before those were sent again, and the site could never make up its count.
Such erasures now count on both sides. One that 0.5.0 made may still lack its note, so its repeat can make up for another, as any new erasure can.

**Tests.** `tests/jobs/test_lost_erasures.py`.

## The rules in full

A restore must not bring erased users back. So `site resume` is refused until you have repeated the
erasures and readmissions that the site lost, each with the same keys. The refusal and
`farspan status` list them in the order in which to send them:

    site eu has lost erasures or readmissions of dataset plays:
    erasure gdpr-42 of 2 keys, made at 2027-01-08T13:33:30Z

The site takes new erasures meanwhile, and repeating a lost readmission never undoes them. Only an
id tells a repeat from a new request, so **repeat each erasure under its old `--id`**. For one that
had none, use the id that the list shows. An id of over 48 characters is listed by its first 37,
three dots and a hash.

Any other erasure of the same keys could be either. The lost one then stays on the list, with the
words "unless ID was its repeat". If the doubt remains, the keys stay erased, and the site refuses to
readmit them until you say which came first. Do that before you replay their later loads:

    farspan rows readmit plays ann --from 2027-01-09 --after gdpr-42b    # that was a repeat
    farspan rows readmit plays ann --from 2027-01-09 --before gdpr-57    # that is a new request

To continue without some, pass `--accept-lost-erasures`. Later manifests then say so. You need that
option too if another site was retired, or was wiped and not restored, before it could answer.
A wiped site can answer again once your site has told it all its erasures anew, which your site does
by itself when the two are in contact.

If a note turns up after the site has resumed, that is a new loss. Erasures in a dataset that has
since been deleted are asked for only when its name is declared again, which is then a new loss too.

Until the site resumes, a readmission without a note needs `--after` or `--before` for each erasure
of its keys that has come since the loss. A readmission that you gave up is refused under its old id
once a newer erasure exists.

### Notes

The notes of erasures and readmissions are kept forever. A load or quarantine waits up to 3.5 s for a
witness, and a batch does not wait. The newest 4,000 of their notes are kept. A site that was cut off
sends its notes when it is back.
