"""The site log's entries that change the privacy budget.

Each field's default gives the behaviour of the releases that lacked that field.
"""

from datetime import date

from msgspec import Struct

from farspan.exposure.api import Bounded, Renewal
from farspan.exposure.books import NO_DAY, Bill, Books, ByDay, Statement, Witnessed
from farspan.exposure.earlier import Forget, Meet
from farspan.exposure.ledger import Ledger, Limit, Window
from farspan.sitelog.table import Entry


class Pay(Struct, tag=True):
    """Pay for one release."""

    dataset: str
    bill: Bill
    digest: bytes
    exposure: float
    window: Window | None
    last_day: date
    repeat: bool = False
    by_job: bool = False
    mu_squared: float | None = None
    limits: list[Limit] | None = None
    today: date = date.min
    time_us: int = 0
    longest_days: int = 0
    first_day: date = NO_DAY
    limit: float | None = None  # these two stood for `limits`
    kept: float = 0.0


class Renew(Struct, tag=True):
    """Forgive what had been paid when the admin asked."""

    dataset: str
    paid: ByDay
    by: str
    mu_squared: ByDay = {}
    twins: dict[str, ByDay] = {}  # what those had paid, to be forgiven for this dataset alone


class Recover(Struct, tag=True):
    dataset: str
    seen: Witnessed
    lost: bool = True  # whether this site has lost its past, and so must pay
    ahead_days: int = 0
    shared: bool = False  # if the site has no books of the dataset
    statements: dict[str, Statement] = {}  # to keep for other sites, by name
    redated: bool = False  # whether `seen` is first moved to this site's days


class Assign(Struct, tag=True):
    """Move a dataset's books into the site's ledger, or into one of their own."""

    dataset: str
    shared: bool


class Expose(Struct, tag=True):
    """A job sends this site's sums without noise, so that no epsilon covers its rows."""

    dataset: str
    at_all_sites: bool


class Note(Struct, tag=True):
    dataset: str
    model: str
    bounded: Bounded


Command = Pay | Renew | Recover | Assign | Expose | Note | Meet | Forget


def apply(site: dict[str, Books], command: Command, entry: Entry) -> None:
    name = command.dataset
    match command:
        case Pay(limits=None):
            books = site.setdefault(name, Books())
            limits = [] if command.limit is None else [Limit(command.limit, kept=command.kept)]
            _pay(Ledger({name: books}, name, command.window), command, limits)
        case Pay():
            when = command.window, command.today, command.time_us, command.longest_days
            ledger = Ledger(site, name, *when, command.first_day)
            _pay(ledger, command, command.limits or [])
        case Renew():
            books = site.setdefault(name, Books.new())
            books.forgive(command.paid)
            books.whole.forgive(command.mu_squared)
            books.nights, books.renewal = 0.0, Renewal(command.by, entry.time_us)
            books.excused |= command.twins
            books.revision += 1
        case Recover(_, seen, lost, ahead_days, shared, statements, redated):
            books = site.setdefault(name, Books.new() if shared else Books())
            books.learn(books.on_own_days(seen) if redated else seen, lost, ahead_days)
            for other, statement in statements.items():
                books.keep(other, statement)
        case Assign(_, shared):
            books = site.setdefault(name, Books.new())
            books.shared, books.twins = shared, {}
            books.revision += 1
            for theirs in site.values():
                theirs.twins.pop(name, None)
        case Expose(_, at_all_sites):
            books = site.setdefault(name, Books.new())
            books.exposed = True
            books.complete &= not at_all_sites
        case Note(_, model, bounded):
            site.setdefault(name, Books.new()).bounded[model] = bounded
        case Meet(_, sample):
            books = site.setdefault(name, Books())
            for other, theirs in site.items():
                if any(map(sample.is_twin, theirs.samples)):
                    books.twins[other] = NO_DAY
            books.samples += [sample] * (sample not in books.samples)
        case Forget(_, None):
            site[name].samples = []


def _pay(ledger: Ledger, pay: Pay, limits: list[Limit]) -> None:
    amounts = pay.exposure, pay.mu_squared or 0.0
    ledger.pay(pay.bill, pay.digest, *amounts, limits, pay.last_day, pay.repeat, pay.by_job)
    ledger.own.complete &= pay.mu_squared is not None
