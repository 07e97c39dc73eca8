"""Settles what a job has spent if it ended without a version. No I/O and no clock.

A site records the others' payment for a release only when it pays for its own part. If a job ends
early, one site may therefore have paid more than the others have recorded. So each site reports
what it paid, and all record the largest amount.
"""

from collections.abc import Iterable

from msgspec import Struct

from farspan.accountant import FIRST_BREADTH, FIRST_SHARE
from farspan.exposure.api import Spending
from farspan.specs import Allowance


class Receipt(Struct, frozen=True, array_like=True):
    """One site's word on such a job."""

    paid: Spending
    allowance: Allowance | None  # as in the plan, if the site has that
    forgotten: bool  # the site has lost its past since the submission, and may have paid more


def most_spent(receipts: Iterable[Receipt]) -> Spending | None:
    """The most that any of the sites can have paid, unless that is nothing."""
    if not (each := list(receipts)):
        return None
    exposure = max(receipt.paid.exposure for receipt in each)
    mu_squared = max(receipt.paid.mu_squared for receipt in each)
    allowance = next(filter(None, (receipt.allowance for receipt in each)), None)
    complete = True
    if allowance and any(receipt.forgotten for receipt in each):
        if exposure:
            exposure = max(exposure, allowance.most)
            mu_squared = max(mu_squared, allowance.most_mu_squared or 0)
            complete = allowance.most_mu_squared is not None
        else:
            exposure = FIRST_SHARE * allowance.usual
            whole = allowance.usual_mu_squared or FIRST_BREADTH * allowance.usual
            mu_squared += FIRST_SHARE * whole
    last_day = max(receipt.paid.last_day for receipt in each)
    return Spending(exposure, mu_squared, last_day, complete) if exposure or mu_squared else None
