"""A backup is made while the clocks are ahead, and the site then goes back to before it."""

from contextlib import suppress
from functools import partial

from farspan.client.operator import OperatorClient
from farspan.errors import Conflict
from tests.backup.test_undeclared import await_loss, load, resume, two_sites
from tests.campaign.patience import insist


def losses_after_the_next_backup(folder, by_snapshot):
    with two_sites(folder) as (federation, clients):
        us, store = clients["us"], folder / "store"
        back_up = partial(us.backups.back_up, store)
        load(us, "first")
        insist("a backup", back_up)
        federation.pause("us"), federation.snapshot("us"), federation.resume("us")
        federation.skew_clock("us", offset_s=7200)
        insist("a backup", back_up)
        federation.skew_clock("us", offset_s=0)
        federation.roll_back("us") if by_snapshot else federation.wipe("us")
        federation.wait_ready("us")
        if by_snapshot:
            insist("the declaration", lambda: [us.backups.restore_in_place()])
        else:
            first = insist("the backups", partial(us.backups.stored, store))[0]
            insist("a restore", partial(us.backups.restore, store, backup=first.name))
        await_loss(us)
        resume(us)
        with suppress(Conflict):
            insist("a backup", back_up)
        return OperatorClient(us.connection).losses()


def test_the_later_backup_opens_no_second_loss(tmp_path):
    assert all(loss.settlement for loss in losses_after_the_next_backup(tmp_path, False))
