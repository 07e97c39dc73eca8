"""One attempt at a backup, on the leader: pin, upload, write the manifest, and prune."""

import hashlib
import secrets
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress

from farspan.backup import signing
from farspan.backup.api import BackupRequest, Progress, Report
from farspan.backup.contents import Stored, own_data, stored_files
from farspan.backup.manifest import (
    KINDS,
    Body,
    Head,
    Item,
    Manifest,
    lineage_of,
    next_name,
)
from farspan.backup.pins import Snapshot
from farspan.backup.pruning import Pruning
from farspan.backup.repository import FILES, MANIFESTS, RESTORES, Repository
from farspan.backup.site import KEPT_TIMES, NoteBackup, Site
from farspan.backup.transfer import GREET, UPLOAD, Done, Task, is_intact, put
from farspan.border.audit import FLUSH
from farspan.concurrency import first_of
from farspan.errors import BadInput, Conflict, NotFound, NotReady, Unavailable
from farspan.failpoints import failpoint
from farspan.jobs import node_keys
from farspan.jobs.api import iso_time
from farspan.jobs.commands import Restored
from farspan.transport import keys

Untried = dict[Item, dict[str, str]]
"""The files to upload, each with the nodes that have not failed to, and their copies' names."""


class Making:
    def __init__(
        self, site: Site, repository: Repository, request: BackupRequest, progress: Progress
    ) -> None:
        self._site = site
        self._host = site.host
        self._run = site.transfer.run
        self._repository = repository
        self._request = request
        self._progress = progress
        self._secret = b""
        self._has_backups = False  # the store's are of this site's own past
        self._stored: dict[str, int] = {}  # the files in the store, with their sizes
        self._vouched: set[str] = set()  # those of them whose sizes the newest manifest has too
        self._pruning = Pruning(site, repository, request.keep_days)
        self._needed: dict[str, int] = {}  # the files of this backup that are in the store
        self._uploaded: list[int] = []  # sizes

    async def make(self) -> Report | None:
        """None if it gave way to an erasure, which must remove rows from the files that it pins."""
        site, log = self._site, self._host.log
        if log.frozen:
            raise NotReady(log.restoring.state.refusal)
        self._progress.phase = "preparing"
        names = await self._run(self._repository.names)
        newest = await self._run(self._newest, names)
        if names:
            await site.services.await_check()
            await self._notice_restore(newest)
            self._check_hides_none(newest)
            self._has_backups = not newest or self._is_own(newest)
        self._stored = await self._run(self._repository.files)
        sound = dict(newest.files.items() & self._stored.items()) if newest else {}
        self._vouched = set() if self._request.verify else set(sound)
        if not site.table.state.secret:
            await site.table.propose(NoteBackup(secrets.token_bytes(keys.KEY_BYTES)))
        self._secret = site.table.state.secret
        time_us = (await self._host.clock.read()).least_us
        async with site.pins.pinned() as snapshot:
            unsettled = site.services.state.history.open_loss() is not None
            whole = newest and sound == newest.files
            if whole and not unsettled and await self._pruning.due(names, time_us):
                await self._announce(snapshot.entry.time_us)
                await self._make_room(snapshot, time_us)
            readers = await self._readers()
            body = await first_of(self._upload(snapshot), self._yield_to_erasures(snapshot))
        if body is None:
            return None
        await self._check_all_are_there()
        key = secrets.token_bytes(keys.KEY_BYTES)
        head = Head(
            site=site.name,
            time_us=time_us,
            release=site.release,
            folder_version=site.folder_version,
            unsettled=unsettled,
            slots=[keys.slot_for(holder, public, key) for public, holder in readers.items()],
            files=self._needed,
            lineage=lineage_of(self._secret),
            log_us=body.time_us,
            origin=site.services.origin(),
            signature=await self._run(signing.sign, self._host.config.key_file, key),
        )
        manifest = Manifest.of(
            next_name(names, await self._pruning.dated(time_us)), head, body, key
        )
        await self._announce(body.time_us)
        await self._run(self._write_manifest, manifest)
        await site.table.propose(NoteBackup(self._secret, time_us))
        self._progress.phase = "pruning"
        await self._pruning.prune(time_us, unsettled)
        return Report(
            backup=manifest.summary(),
            moved_files=len(self._uploaded),
            moved_bytes=sum(self._uploaded),
            pruned=self._pruning.pruned,
            notes=self._pruning.notes,
        )

    async def _announce(self, log_us: int) -> None:
        """Before the store's manifests change. Idle machines so learn if they were replaced."""
        if self._has_backups:
            await self._check_no_heirs()
        await self._site.table.propose(NoteBackup(self._secret, begun_us=log_us))
        await self._site.services.rows.check_not_replaced()

    async def _check_no_heirs(self) -> None:
        """Machines that were restored from the store are the site, unless all others deny that."""
        site, repository = self._site, self._repository
        restores_us = await self._run(repository.restores_us)
        later = [each for each in restores_us if each > site.table.state.restored_us]
        if later and not await site.services.is_confirmed():
            marks = ", ".join(repository.shown(RESTORES, str(each)) for each in later)
            raise NotReady(
                f"site {site.name} was restored on other machines at {iso_time(later[-1])}, so "
                f"these add no backup; if that was only a trial, delete {marks}"
            )
        for each in later:
            await self._run(repository.delete, RESTORES, str(each))

    async def _readers(self) -> dict[bytes, str]:
        """By public key, who can open the backup. It also proves that the nodes share the store."""
        site, repository, probe = self._site, self._repository, secrets.token_hex(20)
        await self._run(repository.write, FILES, probe, b"probe")
        try:
            nodes = await site.transfer.ask_all(GREET, (repository.location, probe))
        finally:
            await self._run(repository.delete, FILES, probe)
        own = {public: f"node {node}" for node, public in nodes.items()}
        return node_keys.authorities(self._host) | own

    def _newest(self, names: list[str]) -> Head | None:
        with suppress(BadInput, NotFound):
            return self._repository.manifest(names[-1]).head if names else None
        return None

    def _is_own(self, head: Head) -> bool:
        """Whether a backup shares its past with the site as it is now."""
        secret, origin = self._site.table.state.secret, self._site.services.origin()
        same_secret = secret and head.lineage == lineage_of(secret)
        return bool(same_secret or (origin and head.origin == origin))

    async def _notice_restore(self, newest: Head | None) -> None:
        """A backup of its own that the site does not remember shows that it has gone back."""
        services, own = self._site.services, self._site.table.state
        if not (newest and newest.log_us and self._is_own(newest)):
            return
        earlier_us = max((each for each in own.begun_us if each <= newest.log_us), default=0)
        too_old = not earlier_us and len(own.begun_us) == KEPT_TIMES
        history = services.state.history
        lost_us = max([history.restored_us, *(x.found_us for x in history.losses if not x.dataset)])
        if (known_us := max(earlier_us, lost_us, 1)) < newest.log_us and not too_old:
            await services.propose(Restored(services.name, services.peers, known_us, True))
            # The lost past's clocks may have been ahead, and it must open no second loss.
            await self._site.table.propose(NoteBackup(own.secret, begun_us=newest.log_us))

    def _check_hides_none(self, newest: Head | None) -> None:
        """The backup of a site that has lost its past would become the one that a restore takes."""
        services, own = self._site.services, self._site.table.state
        services.check_not_in_doubt()
        if self._is_own(newest) if newest and newest.lineage else own.secret:
            behind = not newest or newest.time_us != own.backed_up_us
            if behind and services.state.history.open_loss():
                raise Conflict(
                    f"site {self._site.name} has gone back to before its newest backup in "
                    f"{self._repository.location}, and a new one would hide that; restore it, or "
                    "repeat what was lost and run `farspan site resume`, or back up elsewhere"
                )
            return
        if services.state.history.open_loss() or not any(own_data(services.rows.store.state)):
            raise Conflict(
                f"{self._repository.location} has backups from before site {self._site.name} was "
                "wiped, and a new one would hide them; run `farspan site restore`, or load the "
                "rows again and settle any loss, or back up to another place"
            )

    async def _make_room(self, snapshot: Snapshot, time_us: int) -> None:
        """A store that is too full for this backup must still lose those that are due to go.

        It spares all that this backup could reuse, since a later leader may be reusing it by then.
        """

        def names(ledger: Mapping[str, Item]) -> set[str]:
            items = [each.item for each in self._files_of(snapshot)]
            items += *map(_table_item, snapshot.tables.values()), *ledger.values()
            return {item.file_name(self._secret) for item in items}

        own = await self._run(names, await self._ledger_items())
        for name in await self._pruning.prune(time_us, False, own):
            self._stored.pop(name, None)

    def _files_of(self, snapshot: Snapshot) -> Iterator[Stored]:
        parse = self._host.log.parse
        return stored_files(*(parse(name, snapshot.tables[name]) for name in ("rows", "versions")))

    async def _yield_to_erasures(self, snapshot: Snapshot) -> None:
        sweeper = self._site.services.rows.sweeper
        await self._host.log.until(lambda: sweeper.erased_index() > snapshot.entry.index)

    async def _upload(self, snapshot: Snapshot) -> Body:
        self._progress.phase = "uploading"
        await self._upload_files(snapshot)
        tables = {}
        for name, dump in snapshot.tables.items():
            tables[name] = item = await self._run(_table_item, dump)
            if not await self._is_stored(item):
                await self._put(item, dump)
        index, time_us = snapshot.entry
        ledger = await self._upload_ledger()
        return Body(secret=self._secret, index=index, time_us=time_us, tables=tables, ledger=ledger)

    async def _upload_files(self, snapshot: Snapshot) -> None:
        """Each goes from one of its holders, or from the next if that fails."""
        untried = await self._run(self._lacking, snapshot)
        self._progress.done_files, self._progress.total_files = 0, len(untried)
        causes: defaultdict[Item, list[str]] = defaultdict(list)

        def note(done: Done) -> None:
            item = done.task.item
            if isinstance(done.moved, str):
                causes[item].append(f"node {done.node}: {done.moved}")
            else:
                del untried[item]
                self._note(item, done.moved)
                self._progress.done_files += 1

        while untried:  # each round uses up one holder of every file
            plan = await self._run(self._plan, untried, set(self._host.log.live()), causes)
            location = self._repository.location
            await self._site.transfer.distribute(UPLOAD, location, self._secret, plan, note)

    def _lacking(self, snapshot: Snapshot) -> Untried:
        """Like `_plan`, it would hold up the event loop of a site with many files."""
        lacking = Untried()
        for each in self._files_of(snapshot):
            if each.item.file_name(self._secret) in self._vouched:
                self._note(each.item, 0)
            else:
                lacking.setdefault(each.item, {}).update(each.copies)
        return lacking

    def _plan(
        self, untried: Untried, live: set[str], causes: Mapping[Item, list[str]]
    ) -> dict[str, list[Task]]:
        plan: dict[str, list[Task]] = {node: [] for node in live}
        for item, copies in untried.items():
            if not (holders := live.intersection(copies)):
                why = causes.get(item, []) + [f"node {node} is down" for node in copies]
                raise Unavailable(
                    f"no node can upload a file that holds {KINDS[item.kind]}: "
                    + ("; ".join(why) or "its copies are lost")
                )
            node = min(holders, key=lambda node: len(plan[node]))
            stored = item.file_name(self._secret) in self._stored
            plan[node].append(Task(item, copies.pop(node), stored))
        return plan

    async def _upload_ledger(self) -> dict[str, Item]:
        """After the tables, so that it has the line of every message that they account for."""
        await self._host.rpc.call(self._host.config.node, FLUSH, None)
        segments, items = self._site.services.border.segments, await self._ledger_items()
        for segment, item in items.items():
            if not await self._is_stored(item):
                if len(lines := await segments.read(segment)) < item.length:
                    raise Unavailable(f"segment {segment} of the audit ledger is being repaired")
                await self._put(item, lines[: item.length])
        return items

    async def _ledger_items(self) -> dict[str, Item]:
        longest = await self._site.services.border.segments.longest()
        return {name: Item("ledger", f"{name} {length}") for name, (length, _) in longest.items()}

    async def _is_stored(self, item: Item) -> bool:
        if (name := item.file_name(self._secret)) not in self._stored:
            return False
        if name not in self._vouched and not await self._run(
            is_intact, self._repository, self._secret, item
        ):
            return False
        self._note(item, 0)
        return True

    async def _put(self, item: Item, content: bytes) -> None:
        self._note(item, await self._run(put, self._repository, self._secret, item, content))

    def _note(self, item: Item, uploaded_bytes: int) -> None:
        name = item.file_name(self._secret)
        self._needed[name] = self._stored[name] = uploaded_bytes or self._stored[name]
        self._uploaded += [uploaded_bytes] * bool(uploaded_bytes)

    async def _check_all_are_there(self) -> None:
        files = await self._run(self._repository.files)
        if lacking := [name for name, size in self._needed.items() if files.get(name) != size]:
            raise Unavailable(
                f"{len(lacking)} files were removed or changed during the backup, such as "
                f"{self._repository.shown(FILES, lacking[0])}"
            )

    def _write_manifest(self, manifest: Manifest) -> None:
        failpoint("backup.before_manifest")
        self._repository.write(MANIFESTS, manifest.name, manifest.stored())
        failpoint("backup.after_manifest")


def _table_item(dump: bytes) -> Item:
    return Item("table", hashlib.sha256(dump).hexdigest())
