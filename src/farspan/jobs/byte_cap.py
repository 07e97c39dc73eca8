"""The arithmetic of the byte cap: admission, the first split among sites, and top-ups."""

from farspan.border.api import RESERVE_BYTES
from farspan.errors import Refused

LAST_WORD_BYTES = 32 * 2**10  # for each site, to end the job once even its calls' reserve is spent
DEFAULT_CAP_TIMES = 10
DEFAULT_CAP_EXTRA_BYTES = 256 * 10**6


def default_cap(estimate_bytes: int, masked_bytes: int = 0) -> int:
    """Stops a runaway job, and no ordinary one, even if it needs masks."""
    return max(DEFAULT_CAP_TIMES * estimate_bytes, masked_bytes) + DEFAULT_CAP_EXTRA_BYTES


def spendable(cap_bytes: int, sites: int) -> int:
    """What is left for allowances, once enough is kept back to commit or refuse the job."""
    return cap_bytes - sites * (RESERVE_BYTES + LAST_WORD_BYTES)


def reserve(sites: int, at_home: bool) -> int:
    """A site's part of what is kept back. The home tells every site of the end, so it gets more."""
    return RESERVE_BYTES + LAST_WORD_BYTES // 2 * (1 + sites if at_home else 1)


def admit(cap_bytes: int, estimate_bytes: int, sites: int) -> None:
    """Raise `Refused` unless a typical job of this shape fits under the cap."""
    kept_back = cap_bytes - spendable(cap_bytes, sites)
    if estimate_bytes + kept_back > cap_bytes:
        raise Refused(
            f"the job is estimated to send {estimate_bytes:,} bytes between sites and keeps "
            f"{kept_back:,} in reserve, which is over its byte cap of {cap_bytes:,}; "
            "raise the cap or lower k"
        )


def first_allowances(cap_bytes: int, sites: list[str]) -> dict[str, int]:
    """Half is split evenly. The home keeps the rest for the sites that turn out to need it."""
    return dict.fromkeys(sites, spendable(cap_bytes, len(sites)) // (2 * len(sites)))


def top_up(cap_bytes: int, allowances: dict[str, int], site: str, needs_bytes: int) -> int | None:
    """The site's new allowance, or None if the cap has no room for what it needs.

    The margin shrinks with what is left, so little is stranded at a site that does not use it.
    """
    others = sum(allowances.values()) - allowances[site]
    left = spendable(cap_bytes, len(allowances)) - others - needs_bytes
    return None if left < 0 else needs_bytes + left // (2 * len(allowances))
