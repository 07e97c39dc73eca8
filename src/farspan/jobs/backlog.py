"""The versions that were made without this site, and how far it has caught up. No I/O, no clock."""

from msgspec import Struct, field

from farspan.jobs.protocol import Missed

_NOTHING = Missed(0, False)


class Backlog(Struct):
    """Part of the jobs table. Catching up with any one site that has a version makes up for it."""

    told: dict[str, dict[str, Missed]] = field(default_factory=dict)  # by site and model
    made_up: dict[str, Missed] = field(default_factory=dict)  # by model
    stalled: dict[str, int] = field(default_factory=dict)  # by model: a version that no site sent

    def due_from(self, peer: str) -> dict[str, Missed]:
        """By model: what this site has yet to ask that one about."""
        told = self.told.get(peer, {}).items()
        return {model: each for model, each in told if each > self.made_up.get(model, _NOTHING)}

    def unheard(self, model: str, peers: list[str]) -> int | None:
        """The newest version of which this site knows only that it exists."""
        due = (self.due_from(peer).get(model, _NOTHING).number for peer in peers)
        newest = max(due, default=0)
        return newest if newest > self.made_up.get(model, _NOTHING).number else None

    def hear(self, peer: str, missed: dict[str, Missed]) -> None:
        told = self.told.setdefault(peer, {})
        for model, each in missed.items():
            told[model] = max(each, told.get(model, each))

    def make_up(self, peer: str, asked: dict[str, Missed], kept: dict[str, int]) -> None:
        """`kept` has that site's newest versions. It may have lost what it told of."""
        for model, each in asked.items():
            if kept.get(model, 0) >= each.number:
                self.made_up[model] = max(each, self.made_up.get(model, each))
            if self.told.get(peer, {}).get(model) == each:
                del self.told[peer][model]
