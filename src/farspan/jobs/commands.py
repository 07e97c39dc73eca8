"""The commands of the jobs table. Each can be repeated. Tags and field names are stored."""

from msgspec import Struct

from farspan.jobs.api import AbsenceConsent, Account, Consent, Model, Plan, SiteChange
from farspan.jobs.changes import Change
from farspan.jobs.erasure_order import Lost
from farspan.jobs.history import Remembered, Told
from farspan.jobs.membership import View
from farspan.jobs.old_deletions import Claim, DropDataset, KeepDrop, NoteRepeat
from farspan.jobs.protocol import (
    Capacity,
    Directive,
    Inventory,
    Missed,
    Outcome,
    Submission,
    VersionName,
)
from farspan.jobs.recovery import Listed
from farspan.jobs.state import Delivery
from farspan.rows.api import Dataset, Meant, Quarantine
from farspan.specs import ModelSpec
from farspan.steady import Instant
from farspan.versions.api import Choice, Loss, Settlement


class Declare(Struct, tag=True):
    """Add a model. Its home then sends it, and its dataset, to every site afresh."""

    model: Model


class Create(Struct, tag=True):
    """`Declare` for this site's own admin, unless the dataset is being deleted."""

    model: Model
    dataset: str  # its `dataset_key`
    drop_key: str = ""


class CloseDataset(Struct, tag=True):
    """Take no more rows or models for a dataset that is to be deleted, unless a model uses it."""

    site: str  # this one
    dataset: Dataset
    id: int | None = None  # of the owner's closing; None at the owner
    spares_models: bool = False  # they use another dataset, which has its name here


class NoteClosed(Struct, tag=True):
    """At the owner: another site has closed the dataset."""

    dataset: Dataset
    id: int
    site: str


class ReopenDataset(Struct, tag=True):
    """At the owner: give a deletion up, unless it is decided."""

    dataset: Dataset
    reason: str
    id: int | None = None  # None: whichever is under way


class DecideDeletion(Struct, tag=True):
    """At the owner: delete a dataset for good, unless that was given up or a model has come."""

    dataset: Dataset
    id: int
    peers: list[str]


class Obey(Struct, tag=True):
    """Take in the deletions of models that a member knows of."""

    deleted_ids: dict[str, tuple[str, ...]]
    first_versions: dict[str, int]


class Ask(Struct, tag=True):
    """Catch up with other sites, which may know more than this one."""

    peers: list[str]


class Redeliver(Struct, tag=True):
    """A site is catching up, so its answers to declarations may no longer hold."""

    site: str


class Revise(Struct, tag=True):
    """At the home: give a model other limits, unless it has changed since they were checked."""

    model: Model
    spec: ModelSpec


class Delete(Struct, tag=True):
    """At the home: delete a model. Its name may be used again, but not its version numbers."""

    model: Model
    passes: bool = False  # jobs whose ending only has yet to reach some site


class Disown(Struct, tag=True):
    """Give up a declaration that every other site rejects, and fetch theirs."""

    kind: str
    name: str
    peers: list[str]
    wholly: bool = False  # with the model's jobs and numbers


class Delivered(Struct, tag=True):
    """Note another site's answer to a declaration."""

    topic: str
    site: str
    delivery: Delivery


class Measured(Struct, tag=True):
    """Remember sites' capacities, to plan from without asking them again."""

    capacities: dict[str, Capacity]


class Accept(Struct, tag=True, kw_only=True):
    """At the home: number a job and open it."""

    submission: Submission
    dataset_owner: str
    parent: int | None
    cap_bytes: int
    estimate_bytes: int
    columns: int
    arithmetic: str
    allowances: dict[str, int]
    plan: Plan | None  # kept only if there is room for the job to start
    queue_limit: int
    now_us: int
    accepted: Instant | None = None
    windowed: bool = False
    meant: Meant | None = None
    term: int = 0  # in which this site is the model's home
    unserved: tuple[int, ...] | None = None  # as in `Definition`
    passes: bool = False  # it waits for no site that it leaves out, nor for jobs that need one


class Follow(Struct, tag=True):
    """Away from the home: take in a directive, joining the job if it is new."""

    site: str
    directive: Directive
    age_us: int
    now_us: int
    cutoff_us: int | None = None  # counts if the job is new; at most the entry's own time
    accepted: Instant | None = None
    before_start: bool = False  # of the leader's process, by steady clocks, as any lost job was
    shared: bool = False  # as in `Timing`
    replaces: bool = False  # a deposed home's job of the same id, if that has closed


class Reopen(Struct, tag=True):
    """At the home: take back a job that another site has open, in order to end it everywhere."""

    directive: Directive
    allowances: dict[str, int]
    presumes: bool = False  # earlier releases refused it before they had asked the other sites


class OfferMark(Struct, tag=True):
    """Mark this place in the log for another site, unless a mark is still on offer to it."""

    peer: str
    site_us: int = 0  # the site's time, at least


class HearMark(Struct, tag=True):
    """Take in how far another site has got."""

    peer: str
    told: Told
    losses: tuple[Loss, ...]


class CheckMark(Struct, tag=True):
    """Compare this site's past with what another remembers. A loss refuses the open jobs."""

    site: str
    peer: str
    remembered: Remembered
    peers: list[str]
    backup_us: int = 0  # a job from before then may have committed in the history that is lost
    forgets: bool = False  # after a loss, the other sites' consents must be heard again


class Restored(Struct, tag=True):
    """Most of this site's nodes have started from copies of their folders."""

    site: str
    peers: list[str]
    backup_us: int  # the time of a copy's last entry
    forgets: bool = False  # as in `CheckMark`


class EnforceRecovery(Struct, tag=True):
    """Apply later entries by the rules for losses that came after release 0.7.0."""

    peers: list[str]
    owed: dict[str, dict[str, Lost]]  # for a loss that such a release has left open


class Owe(Struct, tag=True):
    """Another site remembers erasures that this one lacks. That is a loss, if none is open."""

    site: str
    peer: str
    peers: list[str]
    dataset: str  # its `drop_key`
    lost: Lost
    weaves: bool = False  # the notes into an earlier answer's; up to 0.8.0, they came behind those


class OweChanges(Struct, tag=True):
    """Another site remembers loads, batches or quarantines that this one lacks."""

    site: str
    peer: str
    peers: list[str]
    lost: list[Change]
    settled: list[Change]  # as `settled_ids`, in release 0.11.0
    reopens: bool  # that is a loss if none is open; in 0.11.0, only for replaced machines' changes
    settled_ids: list[int] = []  # by a resumption that this site has lost too


class HearWitness(Struct, tag=True):
    """Another site has shown all that it remembers of this one's erasures."""

    peer: str
    remembers: bool  # if not, it was wiped since it was last told
    recovering: bool


class Forfeit(Struct, tag=True):
    """This site is about to drop its rows of a dataset that the others keep."""

    site: str
    deleted: str = ""  # or of this one, whose deletion cannot have meant them
    refuses: bool = True  # the open jobs
    loads: tuple[str, ...] = ()  # that it took into the deleted one during a loss
    quarantines: tuple[Quarantine, ...] = ()  # likewise


class NoteListed(Struct, tag=True):
    """`site restore` is about to show these loads as present."""

    listed: list[Listed]


class Settle(Struct, tag=True):
    """Record the admin's word on this site's losses, so that it takes part in jobs again."""

    settlement: Settlement
    last_changes_us: dict[str, int]  # by dataset
    unwitnessed: Loss | None = None  # only in earlier releases' logs: days that expired early
    once: bool = False  # a repeat, with no change of rows between, is not another loss
    askings: int | None = None  # as in the table when the site found nothing else missing
    dormant: list[str] = []  # the deleted datasets whose erasures it still owes
    files: bool = False  # the notes under their datasets' names
    changes: int | None = None  # how many it owed then; None up to 0.11.0
    carried: list[Change] = []  # see `Recovery`


class Spare(Struct, tag=True):
    """These sites are to be retired, so copy the versions for which others have relied on them."""

    leaving: tuple[str, ...]


class GiveConsent(Struct, tag=True):
    site: str
    configured: list[str]
    consent: Consent
    patient: bool = False  # as in `HearView`


class WithdrawConsent(Struct, tag=True):
    change: SiteChange


class HearView(Struct, tag=True):
    """Take in another site's consents, and the changes and deletions that it knows of."""

    site: str
    configured: list[str]
    peer: str
    view: View
    wary: bool = False  # the deletions wait for `Obey`
    joining: tuple[str, ...] = ()  # if this site is no member yet: it, and others like it
    doubted: tuple[SiteChange, ...] = ()  # its consents to these may have come from a backup
    # Only a site that has a say makes a change, and a retired home's jobs wait for all sites' word.
    patient: bool = False


class HoldChoices(Struct, tag=True):
    """Note the choices of versions that a site has shown, which may have been retired."""

    peer: str
    choices: dict[str, Choice]


class CatchUp(Struct, tag=True):
    """Take in another site's models and version numbers. Its datasets are here already."""

    peer: str
    inventory: Inventory
    askings: int | None = None  # as in the table when this site began to ask
    site: str = ""  # this one
    follows: bool = False  # no model gives way to a deleted one that it follows
    whole: bool = False  # that site keeps no other versions, even of models that it does not list


class Recollect(Struct, tag=True):
    """Take in finished jobs that this site has lost, or that came before it was added."""

    directives: list[Directive]
    corrects: bool = False  # a commit overrules what this site had to presume
    replaces: bool = False  # as in `Follow`


class Fetched(Struct, tag=True):
    """This site has the version that it wanted, or a later one."""

    model: str
    version: VersionName
    offered: bool = False  # it stays so, since an outdated latest version may need a second copy


class ConsentToAbsence(Struct, tag=True):
    """Allow jobs without a site, or with None, no longer."""

    without: str
    consent: AbsenceConsent | None


class HearHome(Struct, tag=True):
    """Vote for a model's home, unless a later one has this site's vote, and count its jobs."""

    model: Model
    number: int


class HearMissed(Struct, tag=True):
    """Another site has versions that were made without this one."""

    peer: str
    missed: dict[str, Missed]  # by model


class MakeUp(Struct, tag=True):
    """This site has caught up with another, which had told it of those versions."""

    peer: str
    missed: dict[str, Missed]
    kept: dict[str, int]  # by model: that site's newest version


class Stall(Struct, tag=True):
    """No site can send this one a version that it has missed, so its readers get the last one."""

    model: str
    number: int


class HearNumbers(Struct, tag=True):
    """Count the numbers that the jobs of models have had which are deleted since."""

    numbers: dict[str, int]


class _OnJob(Struct, tag=True):
    job: str


class FixPlan(_OnJob, tag="Fix"):
    """At the home: fix the plan, once."""

    plan: Plan
    passes: bool = False  # as in `Accept`


class Date(_OnJob):
    """At the home: fix the time of the submission, once most sites agree on it."""

    as_of_us: int


class Grant(_OnJob):
    """At the home: raise a site's allowance, if all still sum to at most `limit_bytes`."""

    site: str
    allowance_bytes: int
    limit_bytes: int


class Reclaim(_OnJob):
    """At the home: ask every site to give back what it has not spent of its allowance."""

    recalls: int


class KeepBlocks(_OnJob, tag="Shelter"):
    """Keep another job's staged blocks for as long as this one is open."""

    other: str


class Promise(_OnJob):
    """Give up the right to withdraw."""


class Decide(_OnJob):
    """At the home: end the job, once."""

    outcome: Outcome


class Reinstate(_OnJob):
    """At the home: restore a commit that it lost, or revoke one that no other site will take."""

    outcome: Outcome


class Resolve(_OnJob):
    """End a deposed home's job as its other sites say."""

    outcome: Outcome


class Withdraw(_OnJob):
    """End the job at this site without its home, which cannot commit it unless it promised."""

    outcome: Outcome


class RecordAccount(_OnJob, tag="Tally"):
    """At the home: record what the job took, once."""

    account: Account
    capacities: dict[str, Capacity]


class Close(_OnJob):
    """Nothing is left to do for the job."""


Command = (
    Declare
    | Create
    | CloseDataset
    | NoteClosed
    | ReopenDataset
    | DecideDeletion
    | Claim
    | DropDataset
    | KeepDrop
    | NoteRepeat
    | Obey
    | Ask
    | Redeliver
    | Delivered
    | Measured
    | Accept
    | Follow
    | FixPlan
    | Grant
    | Reclaim
    | KeepBlocks
    | Promise
    | Decide
    | Withdraw
    | RecordAccount
    | Close
    | Reopen
    | Reinstate
    | OfferMark
    | HearMark
    | CheckMark
    | Restored
    | EnforceRecovery
    | Owe
    | OweChanges
    | HearWitness
    | Forfeit
    | NoteListed
    | Settle
    | HoldChoices
    | CatchUp
    | Fetched
    | Spare
    | GiveConsent
    | WithdrawConsent
    | HearView
    | Delete
    | Disown
    | Revise
    | Date
    | Recollect
    | ConsentToAbsence
    | HearHome
    | HearMissed
    | MakeUp
    | Stall
    | HearNumbers
    | Resolve
)
