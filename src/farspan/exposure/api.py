"""What the exposure budget shows to clients and to other sites."""

from msgspec import Struct

from farspan.specs import Name


class Renewal(Struct, frozen=True):
    """An admin's word that what was spent until then no longer counts."""

    by: str  # "admin@site"
    time_us: int


class Standing(Struct, frozen=True, kw_only=True):
    """One site's budget for one dataset. Exposure is the sum of 1 / sigma^2 over all passes."""

    dataset: Name
    limit: float
    spent: float  # that still counts
    nightly: float  # what a warm job of each model may spend
    nights_left: int | None  # None: exposure leaves the window as fast as the nights add it
    renewal: Renewal | None = None  # the latest
    shared_with: tuple[str, ...] = ()  # datasets in which the same rows bore some of `spent`

    @property
    def left(self) -> float:
        return max(0.0, self.limit - self.spent)

    def __str__(self) -> str:
        spent = f"{self.spent:.3g} of {self.limit:g} spent"
        if self.shared_with:
            spent += f" (with what the same rows showed in {', '.join(self.shared_with)})"
        if self.nights_left is None:
            return f"{spent}, and the window renews it"
        return f"{spent}, and {self.nights_left} night{'s' * (self.nights_left != 1)} left"
