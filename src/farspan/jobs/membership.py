"""Which sites make up the federation, and their consents to changes. No I/O and no clock.

A change takes effect once every site that remains has consented to it. Any site may be the first to
see that, and the others take its word. A retired name is never used again, so sites that learn of
changes in another order still end with the same members.
"""

from collections.abc import Collection, Iterable, Mapping

from msgspec import Struct, field
from msgspec.structs import replace

from farspan.errors import BadInput, Conflict, TooLarge
from farspan.jobs.api import AgreedChange, Consent, PendingChange, SiteChange
from farspan.jobs.history import Mark
from farspan.rows.state import Deletion
from farspan.specs import MAX_SITES, Name

MAX_CONSENTS = 16  # of one site, to changes that are not yet agreed


class View(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a site tells the others of the federation."""

    sites: tuple[Name, ...]
    founded: bool = False  # if not, `sites` is only what its configuration lists
    changes: tuple[AgreedChange, ...] = ()
    consents: tuple[Consent, ...] = ()  # its own
    closings: dict[str, int] = field(default_factory=dict)  # its own: the ids, by `drop_key`
    revision: Mark = Mark()  # of the consents and closings
    first_versions: dict[Name, int] = field(default_factory=dict)  # as in the jobs table
    first_generations: dict[Name, int] = field(default_factory=dict)  # as in the rows table
    deleted_models: dict[Name, tuple[str, ...]] = field(default_factory=dict)  # their ids
    deleted_datasets: dict[Name, tuple[str, ...]] = field(default_factory=dict)
    secure: bool = False  # whether that is its policy, which binds the others while it is away

    def knows(self, site: str) -> bool:
        """Whether the site is, or once was, a member of the sender's federation."""
        return site in self.sites or any(site in each.change.sites for each in self.changes)

    def deletion(self, dataset: str) -> Deletion:
        ids = self.deleted_datasets.get(dataset, ())
        return Deletion(self.first_generations.get(dataset, 0), ids=ids)

    def with_deletions(self, *views: "View") -> "View":
        """With all the deletions of these views in place of its own."""
        return replace(
            self,
            first_versions=_highest(view.first_versions for view in views),
            first_generations=_highest(view.first_generations for view in views),
            deleted_models=_united(view.deleted_models for view in views),
            deleted_datasets=_united(view.deleted_datasets for view in views),
        )

    def names_deleted_since(self, old: "View") -> set[str]:
        pairs: list[tuple[Mapping[str, object], Mapping[str, object]]] = [
            (self.first_versions, old.first_versions),
            (self.first_generations, old.first_generations),
            (self.deleted_models, old.deleted_models),
            (self.deleted_datasets, old.deleted_datasets),
        ]
        return {name for new, was in pairs for name in new if new[name] != was.get(name)}


def _highest(tables: Iterable[dict[str, int]]) -> dict[str, int]:
    return dict(sorted(item for table in tables for item in table.items()))


def _united(tables: Iterable[dict[str, tuple[str, ...]]]) -> dict[str, tuple[str, ...]]:
    united: dict[str, tuple[str, ...]] = {}
    for table in tables:
        for name, ids in table.items():
            united[name] = tuple(sorted({*united.get(name, ()), *ids}))
    return united


def added_with(site: str, changes: Iterable[AgreedChange]) -> tuple[str, ...]:
    """The sites that were added together with one. Empty for a founder."""
    adding = (agreed.change for agreed in changes if agreed.change.action == "add")
    return next((change.sites for change in adding if site in change.sites), ())


class Membership(Struct):
    """Part of the jobs table. Methods take `configured`, the sites in the configuration file."""

    sites: tuple[str, ...] | None = None  # None until every site has named the same ones
    changes: tuple[AgreedChange, ...] = ()
    consents: tuple[Consent, ...] = ()
    revised_us: int = 0
    heard: dict[str, View] = field(default_factory=dict)

    def members(self, configured: list[str]) -> list[str]:
        return list(self.sites or configured)

    def retired(self) -> dict[str, str]:
        """Each retired site, with the one that took over its models and datasets."""
        changes = (agreed.change for agreed in self.changes)
        return {site: change.heir for change in changes if change.heir for site in change.sites}

    def successor(self, site: str) -> str:
        """The site that now has what `site` declared."""
        heirs = self.retired()
        while site in heirs:
            site = heirs.pop(site)
        return site

    def agrees(self, peer: str) -> bool:
        """Whether a site is known to have made the same changes as this one."""
        theirs = self.heard[peer].changes if peer in self.heard else ()
        return {each.change for each in theirs} == {each.change for each in self.changes}

    def outvotes(self, absent: Collection[str]) -> bool:
        """Whether the other members are in every majority that these may still believe in.

        That is any from before the last change, or before one that they are not known to have made.
        """
        present = set(self.sites or ()).difference(absent)
        earlier, views = set(self.sites or ()), [self.heard.get(site) for site in absent]
        for agreed in reversed(self.changes):
            earlier ^= set(agreed.change.sites)
            if 2 * len(earlier - present) > len(earlier):
                return False
            if all(view and agreed.change in (e.change for e in view.changes) for view in views):
                break
        return True

    def has_joined(self, peer: str) -> bool:
        """Whether a member knows that it is one, and so has set its own past apart."""
        if not added_with(peer, self.changes):
            return True
        return peer in self.heard and bool(added_with(peer, self.heard[peer].changes))

    def would_retire(self, peer: str) -> bool:
        """Whether this site has consented to that, so that it may have happened."""
        return any(peer in own.change.sites for own in self.consents)

    def made(self, change: SiteChange) -> bool:
        return any(agreed.change == change for agreed in self.changes)

    def consent(self, site: str, consent: Consent, configured: list[str]) -> None:
        change = consent.change
        if self.made(change) or any(own.change == change for own in self.consents):
            return
        if site not in self.deciders(change, configured):
            raise BadInput(f"site {site} has no say in that: only the sites that remain consent")
        if obstacle := self._obstacle(change, site, configured):
            raise Conflict(obstacle)
        if len(self.consents) >= MAX_CONSENTS:
            raise TooLarge(f"site {site} has {MAX_CONSENTS} open consents; withdraw one")
        self.consents += (consent,)
        self.revised_us = consent.time_us

    def withdraw(self, change: SiteChange, time_us: int) -> None:
        if self.made(change):
            raise Conflict("every site had consented, so the change is already made")
        self.consents = tuple(own for own in self.consents if own.change != change)
        if self.sites and all(own.change.action == "retire" for own in self.consents):
            most = len(self.sites) - 2  # to retire more, it needed an addition
            self.consents = tuple(own for own in self.consents if len(own.change.sites) <= most)
        self.revised_us = time_us

    def hear(self, peer: str, view: View, configured: list[str]) -> None:
        """Take in a member's view."""
        if self.sites is None and view.founded:
            self.sites, self.changes = view.sites, view.changes
        old = self.heard.get(peer, view)
        if (view.revision, len(view.changes)) >= (old.revision, len(old.changes)):
            self.heard[peer] = view
        for agreed in view.changes:
            if not self.made(agreed.change):
                self._make(agreed, configured)
        named = [view.sites for view in self.heard.values()]
        if self.sites is None and named == [tuple(configured)] * (len(configured) - 1):
            self.sites = tuple(configured)

    def make_agreed_changes(
        self, site: str, configured: list[str], but: tuple[SiteChange, ...] = (), own: bool = False
    ) -> None:
        """With `own`, only those that this site has a say in: it hears of no other's withdrawal."""

        def is_due(pending: PendingChange) -> bool:
            has_say = not own or site in self.deciders(pending.change, configured)
            return has_say and not (pending.waiting_for or pending.change in but)

        while agreed := list(filter(is_due, self.pending(site, configured))):
            due = agreed[:1]
            if len(self.deciders(due[0].change, configured)) < 2 and due[0].change.heir:
                due.insert(0, self._replacement(due[0].change, site, configured))
            for each in due:
                self._make(AgreedChange(each.change, tuple(each.consents)), configured)

    def _replacement(self, retiring: SiteChange, site: str, configured: list[str]) -> PendingChange:
        """The addition that the one site which a retirement leaves has consented to."""
        (last,) = self.deciders(retiring, configured)
        adding = (p for p in self.pending(site, configured) if p.change.action == "add")
        return next(p for p in adding if last not in p.waiting_for)

    def _consents_of(self, member: str, site: str) -> tuple[Consent, ...]:
        if member == site:
            return self.consents
        return self.heard[member].consents if member in self.heard else ()

    def pending(self, site: str, configured: list[str]) -> list[PendingChange]:
        """The changes that could be made, and to which some site has consented."""
        given: dict[SiteChange, dict[str, Consent]] = {}
        for member in self.members(configured):
            for consent in self._consents_of(member, site):
                given.setdefault(consent.change, {})[member] = consent
        return [
            PendingChange(
                change,
                list(consents.values()),
                [each for each in self.deciders(change, configured) if each not in consents],
            )
            for change, consents in given.items()
            if not self._obstacle(change, site, configured)
        ]

    def deciders(self, change: SiteChange, configured: list[str]) -> list[str]:
        """The sites whose consent a change needs."""
        return [site for site in self.members(configured) if site not in change.sites]

    def _obstacle(self, change: SiteChange, site: str, configured: list[str]) -> str | None:
        """A site that would be left alone may retire the others if it adds one in the same step."""
        remaining = self.deciders(change, configured)
        if (obstacle := self._misfit(change, configured)) or change.action == "add":
            return obstacle
        asked = (consent.change for consent in self._consents_of(remaining[0], site))
        adds = any(each.action == "add" and not self._misfit(each, configured) for each in asked)
        if len(remaining) < 2 and not adds:
            return "two sites must remain, to hold each version; run `farspan site add` here first"
        return None

    def _misfit(self, change: SiteChange, configured: list[str]) -> str | None:
        members, remaining = self.members(configured), self.deciders(change, configured)
        for site in change.sites:
            if site in self.retired():
                return f"site {site} was retired, and its name cannot be used again"
            if (site in members) != (change.action == "retire"):
                state = "already" if site in members else "not"
                return f"{site} is {state} one of the sites, which are {', '.join(members)}"
        if change.action == "add" and len(members) + len(change.sites) > MAX_SITES:
            return f"a federation has at most {MAX_SITES} sites"
        if change.action == "retire" and change.heir not in remaining:
            return f"the heir must be one of the sites that remain: {', '.join(remaining)}"
        return None

    def _make(self, agreed: AgreedChange, configured: list[str]) -> None:
        change = agreed.change
        added = change.sites if change.action == "add" else ()
        sites = {*self.deciders(change, configured), *added} - self.retired().keys()
        self.sites = tuple(sorted(sites))
        self.changes += (agreed,)
        self.consents = tuple(c for c in self.consents if not self._misfit(c.change, configured))
