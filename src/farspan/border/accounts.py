"""Each job's byte account in the site log. A lease counts as spent from when it is granted."""

from collections import Counter

from msgspec import Struct, field

from farspan.border.api import RESERVE_BYTES
from farspan.sitelog.table import Entry

DAY_US = 86_400 * 10**6
KEEP_ENDED_US = 7 * DAY_US


def account_name(job: str | None, now_us: int) -> str:
    """Traffic outside jobs has one account for each day of UTC. No job can have such a name."""
    return job or f"~{now_us // DAY_US}"


class Holding(Struct):
    """What one term of one gateway may spend, and what it last reported."""

    granted_bytes: int = 0
    sent_bytes: dict[str, int] = field(default_factory=dict)
    received_bytes: dict[str, int] = field(default_factory=dict)


class Account(Struct):
    submitter: str | None = None
    allowance_bytes: int = 0
    reserve_bytes: int = RESERVE_BYTES
    holdings: dict[str, Holding] = field(default_factory=dict)
    used_us: int = 0
    submitted_us: int = 0  # tells the job from an earlier one of its id; 0 if unknown
    returned_bytes: int = 0  # of the allowance, to the job's home
    recalls: int = 0  # how often the home had asked for that
    policy: bytes = b""  # under which this site sends the job's messages, as JSON, once it is fixed

    def is_of_another(self, submitted_us: int) -> bool:
        return bool(submitted_us) and self.submitted_us not in (0, submitted_us)

    def granted_to_others(self, holder: str) -> int:
        """With what was given back, for the other sites."""
        held = sum(h.granted_bytes for name, h in self.holdings.items() if name != holder)
        return held + self.returned_bytes

    def forfeited_bytes(self, holder: str) -> int:
        """Of the other gateways' leases: what counts as spent, though it may not have left."""
        others = (h for name, h in self.holdings.items() if name != holder)
        return sum(h.granted_bytes - sum(h.sent_bytes.values()) for h in others)


class BorderState(Struct):
    """The border's table."""

    accounts: dict[str, Account] = field(default_factory=dict)
    bytes_per_s: dict[str, float] = field(default_factory=dict)  # from each site, last measured
    tap: bool = False


class Lease(Struct, frozen=True, kw_only=True, tag=True):
    """Ask for a holding of `holding.granted_bytes` in all. The answer is what it now is."""

    job: str
    holder: str
    holding: Holding
    submitter: str | None  # None until the job's exchange opens; so are the next two
    allowance_bytes: int
    reserve_bytes: int
    submitted_us: int = 0
    recalls: int = 0  # if that is news, all of the allowance that no lease holds is given back
    policy: bytes = b""  # the first that is named stands


class Settle(Struct, frozen=True, tag=True):
    """A holder that will spend no more gives back the rest of its lease."""

    job: str
    holder: str
    holding: Holding
    submitted_us: int = 0


class Tidy(Struct, frozen=True, tag=True):
    """Record link speeds for the next gateway, and drop old accounts other than `jobs`."""

    jobs: list[str] | None
    bytes_per_s: dict[str, float]


class SetTap(Struct, frozen=True, tag=True):
    on: bool


Command = Lease | Settle | Tidy | SetTap


def apply(state: BorderState, command: Command, entry: Entry) -> int:
    match command:
        case Lease():
            account = state.accounts.get(command.job)
            if account is None or account.is_of_another(command.submitted_us):
                account = state.accounts[command.job] = Account()
            return _grant(account, command, entry)
        case Settle(job, holder, holding) if job in state.accounts:
            if not state.accounts[job].is_of_another(command.submitted_us):
                state.accounts[job].holdings[holder] = holding
        case Tidy(jobs, bytes_per_s):
            state.bytes_per_s.update(bytes_per_s)
            for job, account in list(state.accounts.items()):
                ended = jobs is not None and job not in jobs
                if ended and account.used_us < entry.time_us - KEEP_ENDED_US:
                    del state.accounts[job]
        case SetTap(on):
            state.tap = on
    return 0


def _grant(account: Account, lease: Lease, entry: Entry) -> int:
    account.used_us = entry.time_us
    account.submitted_us = lease.submitted_us or account.submitted_us
    account.policy = account.policy or lease.policy
    if lease.submitter is not None:
        account.submitter = lease.submitter
        account.allowance_bytes = max(account.allowance_bytes, lease.allowance_bytes)
        account.reserve_bytes = lease.reserve_bytes
    free = account.allowance_bytes + account.reserve_bytes - account.granted_to_others(lease.holder)
    held = account.holdings.get(lease.holder, Holding()).granted_bytes
    granted = max(held, min(lease.holding.granted_bytes, free))
    asked = lease.holding
    account.holdings[lease.holder] = Holding(granted, asked.sent_bytes, asked.received_bytes)
    if lease.recalls > account.recalls:
        unleased = account.allowance_bytes - account.granted_to_others(lease.holder) - granted
        account.returned_bytes += max(0, unleased)
        account.recalls = lease.recalls
    return granted


def sent_bytes(account: Account, peers: list[str], but_holder: str | None = None) -> dict[str, int]:
    """An upper bound on the bytes of each hop. Leases not accounted for are spread over peers."""
    holdings = [h for name, h in account.holdings.items() if name != but_holder]
    totals = Counter[str]()
    for holding in holdings:
        totals.update(holding.sent_bytes)
    unknown = sum(h.granted_bytes for h in holdings) - totals.total()
    totals.update({peer: (unknown + i) // len(peers) for i, peer in enumerate(peers)})
    return dict(totals)
