"""One attempt at a restore, on the leader: freeze, spread the files, and replace the tables."""

import hashlib
import secrets
from collections import defaultdict
from contextlib import suppress

import msgspec

from farspan.backup import contents, later, signing
from farspan.backup.api import Progress, Report, RestoreRequest
from farspan.backup.contents import Stored
from farspan.backup.later import States
from farspan.backup.manifest import Body, Item, Manifest
from farspan.backup.repository import FILES, RESTORES, Repository
from farspan.backup.site import TABLE, Site
from farspan.backup.transfer import DOWNLOAD, Done, Task, get
from farspan.border.segments import APPEND, Piece
from farspan.concurrency import together
from farspan.errors import BadInput, Conflict, FarspanError, NotFound, Unavailable
from farspan.failpoints import failpoint
from farspan.jobs import node_keys
from farspan.jobs.restores import begin_new_history
from farspan.placement import Placement
from farspan.rows.commands.loads import for_restore
from farspan.rows.state import State
from farspan.sitelog import restoring
from farspan.sitelog.table import Entry, Unreadable
from farspan.transport.authority import AUTHORITY_FILE

ROUNDS = 8  # of spreading; each but the last has lost a node

Processes = dict[str, int]
"""Nodes, with their incarnations."""
Written = set[tuple[str, int, str]]
"""Copies, each after the node and incarnation that wrote it."""


class Restoring:
    def __init__(
        self, site: Site, repository: Repository, request: RestoreRequest, progress: Progress
    ) -> None:
        self._site = site
        self._host = site.host
        self._run = site.transfer.run
        self._repository = repository
        self._request = request
        self._progress = progress
        self._attempt = secrets.token_hex(8)
        self._written: list[int] = []  # sizes
        self._notes: list[str] = []
        self._deleted: list[str] = []  # the backup's datasets that the site is about to drop again
        self._later_segments: dict[str, tuple[bytes, Item]] = {}  # with their backups' secrets

    async def restore(self) -> Report:
        site, log = self._site, self._host.log
        self._progress.phase = "reading the backup"
        names = await self._run(self._repository.names)
        manifest = await self._run(self._choose, names)
        await log.sync()
        if site.is_replaying() and site.table.state.restored_from == manifest.summary():
            self._notes.append("the site already has this backup")
            await site.reinstate()
            await self._note_deleted(site.services.rows.store.state)
            return await self._report(manifest)
        self._check_empty()
        body = await self._open(manifest)
        await self._run(self._check_files, manifest)
        states = await self._run(self._read_tables, manifest, body, {*log.dump(), *body.tables})
        for_restore(states["rows"])
        for name in names[names.index(manifest.name) + 1 :]:
            await self._take_in_later(states, name)
        await self._note_deleted(states["rows"])
        await log.restoring.propose(restoring.Freeze(self._attempt))
        try:
            self._check_empty()
            async with site.pins.pinned(frozenset(contents.version_jobs(states["versions"]))):
                await self._install(manifest, body, states)
        except (BadInput, Conflict, NotFound):  # after any other, running it again goes on
            await log.restoring.propose(restoring.Thaw(self._attempt))
            raise
        return await self._report(manifest)

    async def _note_deleted(self, rows: State) -> None:
        """Their loads must not be shown as present, as the next dataset may have the same ids."""
        self._deleted = await self._site.deleted(rows)
        self._notes += (
            f"dataset {name} was deleted after the backup; if it was declared again, "
            "repeat all loads of the new one"
            for name in self._deleted
        )

    async def _fence(self) -> None:
        """So that the old machines add no backup, even if they reach no site."""
        name = str(self._site.table.state.restored_us)
        try:
            await self._run(self._repository.write, RESTORES, name, b"")
        except FarspanError as error:  # a key that may only read must do for a restore
            self._notes.append(f"old machines that are cut off can still add backups: {error}")

    async def _report(self, manifest: Manifest) -> Report:
        await self._fence()
        return Report(
            backup=manifest.summary(),
            moved_files=len(self._written),
            moved_bytes=sum(self._written),
            datasets=await self._site.reached(self._deleted),
            notes=self._notes,
        )

    def _choose(self, names: list[str]) -> Manifest:
        location, wanted = self._repository.location, self._request.backup
        if not names:
            others = self._repository.other_sites()
            raise NotFound(
                f"node {self._host.config.node} finds no finished backup of site {self._site.name} "
                f"in {location}" + (f", only of site {', '.join(others)}" if others else "")
            )
        if wanted and wanted not in names:
            raise NotFound(f"{location} has no backup {wanted}; the newest is {names[-1]}")
        manifest = self._repository.manifest(wanted or names[-1])
        if manifest.head.folder_version > self._site.folder_version:
            raise _too_new(manifest, f"data of version {manifest.head.folder_version}")
        if not wanted:
            self._check_hides_none(names)
        return manifest

    def _check_hides_none(self, names: list[str]) -> None:
        """Releases up to 0.7.0 backed up a site that had gone back. Later ones go on from there."""
        for name in reversed(names[1:]):
            try:
                manifest = self._repository.manifest(name)
            except (BadInput, NotFound):  # that must not stand in the way of a sound one
                continue
            if not manifest.head.unsettled:
                return
            if not manifest.head.signature:
                raise BadInput(
                    f"release {manifest.head.release} made backup {manifest.name} during a loss "
                    "that no later backup has settled, so an earlier one may have more; see "
                    "`farspan site backups`, and choose one with --backup"
                )

    def _check_empty(self) -> None:
        """A wiped site has copied datasets and versions from the others. Those are not its own."""
        services = self._site.services
        found = list(contents.own_data(services.rows.store.state))
        own = any(not held.copied for held in services.versions.state.every())
        if own and not services.state.history.open_loss():
            found.append("versions")
        if found:
            raise Conflict(
                f"a restore needs empty nodes, and site {self._site.name} has {found[0]}; stop all "
                "of its nodes, empty their data folders, and start them again"
            )

    async def _open(self, manifest: Manifest) -> Body:
        slots = manifest.head.slots
        if not (key := self._request.keys.get(manifest.name)):
            key = min(await node_keys.unseal(self._host, slots), default=None)
        if not key:
            raise BadInput(
                f"no key of these nodes opens {manifest.summary().describe_keys()}; pass one of "
                f"those with --key, such as that time's keys/{self._site.name}/{AUTHORITY_FILE}"
            )
        body = manifest.body(key)
        if not self._request.trusted:
            self._check_signed(manifest, key)
        return body

    def _check_signed(self, manifest: Manifest, key: bytes) -> None:
        signature, site = manifest.head.signature, self._site.name
        known = [*node_keys.authorities(self._host), *filter(None, [self._request.public_key])]
        if not (signature and signing.is_by_a_node(signature, key, known)):
            cause = "is not signed, like those of release 0.7.0 and earlier"
            if signature:
                cause = f"is not signed by a node of an authority that site {site} now trusts"
            raise BadInput(
                f"backup {manifest.name} {cause}; if only site {site} can have written to "
                f"{self._repository.location}, pass --trusted, or else choose another with --backup"
            )

    def _check_files(self, manifest: Manifest) -> None:
        """Before anything is written. Other damage shows when a file is read."""
        found, wanted = self._repository.files(), manifest.head.files
        if bad := [name for name, size_bytes in wanted.items() if found.get(name) != size_bytes]:
            name = bad[0]
            how = "is missing"
            if name in found:
                how = f"is damaged: it has {found[name]} bytes in place of {wanted[name]}"
            raise BadInput(
                f"backup {manifest.name} lacks {len(bad)} of its {len(wanted)} files; "
                f"{self._repository.shown(FILES, name)} {how}"
            )

    def _read_tables(self, manifest: Manifest, body: Body, wanted: set[str]) -> States:
        """As a node reads the checkpoint in its data folder, so the same migrations apply."""
        log, states = self._host.log, {}
        try:
            for name in wanted:
                item = body.tables.get(name)
                dump = get(self._repository, body.secret, item) if item else None
                states[name] = log.parse(name, dump)
        except Unreadable as error:
            raise _too_new(manifest, str(error)) from None
        return states

    async def _take_in_later(self, states: States, name: str) -> None:
        try:
            manifest = await self._run(self._repository.manifest, name)
            states[TABLE].begun_us.append(manifest.head.log_us)  # so it shows no further loss
            body, wanted = await self._open(manifest), later.TABLES
            known = await self._run(self._read_tables, manifest, body, wanted)
            later.keep_spent(states, known)
            later.owe(states, known, name)
            self._note_segments(body)
        except (BadInput, NotFound) as error:
            self._notes.append(f"the exposure and erasures of a later backup do not count: {error}")

    def _note_segments(self, body: Body) -> None:
        """Keep the longest copy of each segment of the audit ledger."""
        for segment, item in body.ledger.items():
            known = self._later_segments.get(segment)
            if not known or known[1].length < item.length:
                self._later_segments[segment] = body.secret, item

    async def _copy_ledger(self, body: Body) -> None:
        for segment in body.ledger | self._later_segments:
            own, lines = body.ledger.get(segment), b""
            if (longer := self._later_segments.get(segment)) and not (
                own and own.length >= longer[1].length
            ):
                try:
                    lines = await self._run(get, self._repository, *longer)
                except (BadInput, NotFound) as error:
                    self._notes.append(f"the audit ledger lacks a later backup's lines: {error}")
            if own and not lines:
                lines = await self._run(get, self._repository, body.secret, own)
            if lines:
                await self._copy_segment(segment, lines)

    async def _install(self, manifest: Manifest, body: Body, states: States) -> None:
        services, log, attempt = self._site.services, self._host.log, self._attempt
        epoch = services.rows.store.state.epoch  # it stands still, so nothing written is swept
        files = await self._run(list, contents.stored_files(states["rows"], states["versions"]))
        holders, processes = await self._spread(files, body.secret, epoch)
        await self._run(contents.relocate, states["rows"], states["versions"], holders, epoch)
        self._progress.phase = "installing the tables"
        await self._copy_ledger(body)
        states["border"].tap = False  # its admin may have turned it off since
        entry = await restoring.skip_past(log.restoring, attempt, Entry(body.index, body.time_us))
        empty = {name: log.parse(name, dump) for name, dump in log.dump().items()}
        later.keep_spent(states, empty)
        later.keep_owed(states, empty)
        begin_new_history(states["jobs"], services, body.time_us, entry)
        states[TABLE].restored_us, states[TABLE].restored_from = entry.time_us, manifest.summary()
        states[TABLE].backed_up_us = manifest.head.time_us
        dumps = {name: await self._run(msgspec.msgpack.encode, s) for name, s in states.items()}
        await restoring.stage(log.restoring, attempt, dumps)
        failpoint("backup.before_replace")
        if not processes.items() <= self._processes().items():
            raise Unavailable("a node that holds restored files has gone down")
        await log.restoring.propose(restoring.Replace(attempt))
        failpoint("backup.after_replace")

    def _processes(self) -> Processes:
        """The nodes that take copies. One that has restarted may have another disk."""
        log, store = self._host.log, self._site.services.rows.store
        return {node: log.node_info(node).incarnation for node in store.open_nodes()}

    async def _spread(
        self, files: list[Stored], secret: bytes, epoch: int
    ) -> tuple[dict[str, list[str]], Processes]:
        """Every node fetches its own copies. Returns each file's holders, and their processes."""
        progress, placement = self._progress, self._host.log.placement()
        progress.phase = "copying files to the nodes"
        written = Written()
        failed: dict[str, str] = {}

        def note(done: Done) -> None:
            if isinstance(done.moved, str):
                failed[done.node] = f"node {done.node}: {done.moved}"
            else:
                written.add((done.node, nodes[done.node], done.task.copy))
                self._written += [done.moved] * bool(done.moved)
                progress.done_files += 1

        for _ in range(ROUNDS):
            nodes = {node: run for node, run in self._processes().items() if node not in failed}
            if not placement.is_enough(placement.targets((), nodes)):
                break
            holders, plan = await self._run(_plan, files, placement, nodes, epoch, written)
            if not plan:
                return holders, nodes
            progress.done_files, progress.total_files = 0, sum(map(len, plan.values()))
            location = self._repository.location
            await self._site.transfer.distribute(DOWNLOAD, location, secret, plan, note)
        raise Unavailable(
            f"the restored files need {placement.describe_enough()}: "
            + ("; ".join(failed.values()) or f"only {', '.join(nodes)} are up")
        )

    async def _copy_segment(self, segment: str, lines: bytes) -> None:
        """To the keepers that are up. The others fetch it from those."""
        host, holders = self._host, []

        async def copy(node: str) -> None:
            with suppress(Unavailable):
                await host.call_while_up(node, APPEND, Piece(segment, 0, lines))
                holders.append(node)

        members = host.log.members()
        await together(copy(node) for node in host.log.live() if members[node].keeper)
        if not host.log.placement().is_enough(holders):
            raise Unavailable("too few keepers can store the audit ledger")


def _plan(
    files: list[Stored], placement: Placement, nodes: Processes, epoch: int, written: Written
) -> tuple[dict[str, list[str]], dict[str, list[Task]]]:
    """Each file's holders, and what each node has yet to fetch."""
    holders = {file.name: placement.targets((), _by_preference(file, nodes)) for file in files}
    plan: defaultdict[str, list[Task]] = defaultdict(list)
    for file in files:
        for node in holders[file.name]:
            copy = contents.copy_name(file, node, epoch)
            if (node, nodes[node], copy) not in written:
                plan[node].append(Task(file.item, copy))
    return holders, plan


def _by_preference(file: Stored, nodes: Processes) -> list[str]:
    """By rendezvous hashing, so that the loss of a node moves only its own copies."""
    return sorted(nodes, key=lambda node: hashlib.sha256(f"{node} {file.name}".encode()).digest())


def _too_new(manifest: Manifest, what: str) -> BadInput:
    return BadInput(
        f"backup {manifest.name} has {what}, which this release cannot read; install release "
        f"{manifest.head.release} or a later one"
    )
