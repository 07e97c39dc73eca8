"""A site's versions, as jobs and the engine use them.

A job stages each block on enough nodes, then holds the version in the site log, where it is still
invisible. Once two sites hold it and the decision to commit, the job publishes it.
"""

import asyncio
import math
from collections.abc import Callable, Collection

import numpy as np

from farspan.errors import BadInput, Conflict, Unavailable
from farspan.failpoints import failpoint
from farspan.parameters import Parameters
from farspan.sitelog.host import Host
from farspan.specs import Solution
from farspan.versions import gate, lineage
from farspan.versions.api import Choice, LocalChoice, Manifest, StagedBlock
from farspan.versions.block import (
    Payload,
    digest_of,
    encode,
    mean_products,
    parse,
)
from farspan.versions.copies import Copies
from farspan.versions.history import Held, History
from farspan.versions.reads import Reads
from farspan.versions.state import (
    Abandon,
    Amend,
    Command,
    Discard,
    DropBefore,
    DropModel,
    HearChoices,
    HearLocalChoices,
    Hold,
    Publish,
    Retire,
    Versions,
    apply,
)
from farspan.versions.store import BlockStore, file_name
from farspan.versions.upkeep import UnfinishedJobs, Upkeep


class VersionService:
    """Every method works on any node, and can be repeated."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._table = host.log.table("versions", Versions, Command, Versions(), apply)
        self.blocks = store = BlockStore(host.config.data_dir / "versions")
        self._copies = Copies(host, store)
        self._upkeep = Upkeep(host, self._table, store, self._copies)
        self.reads = Reads(host, self._table, self._copies, self._upkeep)
        self.pinned_jobs: Callable[[], Collection[str]] = tuple
        """Those whose blocks a running backup or restore needs, whatever the table says."""

    @property
    def state(self) -> Versions:
        return self._table.state

    def track_jobs(self, unfinished_jobs: UnfinishedJobs) -> None:
        """Say how to read the unfinished jobs, each with its parent (model, version) or None.

        Their staged blocks and their parents are kept. Other staged blocks are deleted.
        """
        self._upkeep.unfinished_jobs = lambda: {
            **dict.fromkeys(self.pinned_jobs()),
            **unfinished_jobs(),
        }

    async def stage(self, job: str, index: int, block: Parameters) -> StagedBlock:
        """Fsync one block of a job's result on enough nodes."""
        return await self.import_block(job, await self._host.compute(encode, index, block))

    async def hold(
        self, manifest: Manifest, blocks: list[StagedBlock], void: Collection[int] = ()
    ) -> None:
        """Record a version, unseen by readers, after checking that enough nodes have each block.

        After `Unavailable`, stage the blocks again: their nodes may have been lost.
        `void` has numbers that no version can have.
        """
        solution, digests = manifest.solution, manifest.digests
        count = -(-solution.columns // solution.strip_width)
        if len(digests) != count or sorted((b.index, b.digest) for b in blocks) != [
            *enumerate(digests)
        ]:
            raise BadInput(f"job {manifest.job} did not stage the {count} blocks of its manifest")
        if len({block.has_reliability for block in blocks}) > 1:
            raise BadInput(f"only some blocks of job {manifest.job} have their items' reliability")
        names = [file_name(manifest.job, digest) for digest in digests]
        holders = await self._copies.restore(names, await self._copies.survey())
        placement = self._host.log.placement()
        if short := [i for i, nodes in enumerate(holders) if not placement.is_enough(nodes)]:
            raise Unavailable(
                f"{len(short)} blocks of job {manifest.job} are on fewer than "
                f"{placement.describe_enough()} that are up, such as block {short[0]}"
            )
        if solution.overlap is not None and manifest.parent is not None:
            parent = await self._held(manifest.model.name, manifest.parent)
            manifest = await self._host.compute(gate.measured, manifest, parent.manifest)
            manifest = lineage.descended(manifest, parent.manifest, void)
        shares = zip(*(block.mean_products for block in blocks), strict=True)
        products = [math.fsum(column) for column in shares]
        held = Held(manifest, holders, products, has_reliability=blocks[0].has_reliability)
        held.copied = bool(manifest.cuts)  # a job adds those only after it has committed
        failpoint("versions.before_hold")
        await self._table.propose(Hold(held))
        failpoint("versions.after_hold")

    async def publish(self, model: str, number: int) -> None:
        """Show a held version to this site's readers."""
        failpoint("versions.before_publish")
        await self._table.propose(Publish(model, number))
        failpoint("versions.after_publish")

    async def amend(self, manifest: Manifest) -> None:
        """Complete a held version's account of its job: cuts, seconds, bytes and timeline."""
        await self._table.propose(Amend(manifest))

    async def discard(self, job: str) -> None:
        """Drop what a job that did not commit holds."""
        await self._table.propose(Discard(job))

    def has_any_before(self, model: str, number: int) -> bool:
        history = self._table.state.models.get(model)
        chosen = [history.choice.to] if history and history.choice else []
        return bool(history and min([*history.versions, *chosen], default=number) < number)

    async def drop_before(self, model: str, number: int) -> None:
        """Drop a deleted model's versions, also those that readers have pinned."""
        await self._table.propose(DropBefore(model, number))

    def model_ids(self) -> dict[str, str]:
        """By name, the model whose versions and choices this site has."""
        histories = self._table.state.models.items()
        return {name: each.model_id for name, each in histories if each.model_id is not None}

    async def drop_model(self, model: str, model_id: str) -> None:
        """Drop all its versions and choices, also those that readers have pinned."""
        await self._table.propose(DropModel(model, model_id))

    def latest(self, model: str) -> int | None:
        """The good version that readers get by default, or will once this site has copied it."""
        if choice := self.awaited().get(model):
            return choice.to
        history = self._table.state.models.get(model)
        return history.latest if history and not history.held_back(history.latest or 0) else None

    def common_latest(self, model: str) -> int | None:
        """`latest`, as it would be without this site's choices for its own readers."""
        history = self._table.state.models.get(model)
        return history.due_by(history.choice) if history else None

    def unserved(self, model: str, number: int) -> list[str]:
        """Why this site's readers did not get a committed version, or now get older rows."""
        history = self._table.state.models.get(model)
        return history.unserved(number) if history else []

    def rolled_back(self, model: str, number: int) -> bool:
        """Whether an admin has rejected the version, for all sites or for this one."""
        history = self._table.state.models.get(model)
        return bool(history and number != history.latest and history.words().get(number) is False)

    def check_parent(self, model: str, number: int) -> None:
        """Raise unless a job may start from a published version."""
        if reasons := self._table.state.models[model].held_back(number):
            raise Conflict(
                f"no job may start from version {number} of model {model} until an admin runs "
                f"`farspan version promote`: {'; '.join(reasons)}"
            )

    def choices(self) -> dict[str, Choice]:
        """By model: the last rollback or promotion that this site knows of."""
        return {model: h.choice for model, h in self._table.state.models.items() if h.choice}

    def local_choices(self, peer: str | None = None) -> dict[str, LocalChoice]:
        """By model: this site's last choice for its own readers, or another site's."""
        histories = self._table.state.models.items()
        found = {model: h.locals_of.get(peer) if peer else h.local for model, h in histories}
        return {model: local for model, local in found.items() if local}

    async def hear_local_choices(
        self, peer: str, theirs: dict[str, LocalChoice], ours: dict[str, LocalChoice]
    ) -> None:
        """Keep another site's, and follow any of this site's that it has lost."""
        await self._table.propose(HearLocalChoices(peer, theirs, ours))

    def awaited(self) -> dict[str, Choice]:
        """Those of `choices` whose version this site has yet to publish."""
        return self._table.state.awaited()

    async def abandon(self, model: str, choice: Choice) -> None:
        """Go on without a chosen version that no site has. No job starts from a rejected one."""
        await self._table.propose(Abandon(model, choice))

    async def hear_choices(self, peer: str, choices: dict[str, Choice], awaited: list[str]) -> None:
        """Follow those of another site's choices that outweigh this site's."""
        failpoint("versions.before_hear_choices")
        await self._table.propose(HearChoices(peer, choices, awaited))
        failpoint("versions.after_hear_choices")

    def lacks(self, model: str, number: int) -> bool:
        """Whether another site's latest version would be this site's too, if only it had it."""
        history = self._table.state.models.get(model)
        return history is None or history.model_id is None or history.lacks(number)

    def highest(self, model: str) -> int:
        """The highest version ever published here, or 0."""
        history = self._table.state.models.get(model)
        return max(0, history.highest) if history and history.model_id is not None else 0

    def manifest(self, model: str, number: int) -> Manifest | None:
        """The manifest of a version that is held, published or not."""
        held = self._table.state.find(model, number)
        return held.manifest if held else None

    def kept(self, model: str) -> list[Manifest]:
        """Those of the published versions."""
        history = self._table.state.models.get(model) or History()
        return [held.manifest for held in history.versions.values() if held.published]

    def published(self, model: str, number: int) -> bool:
        """Whether readers can see a version."""
        held = self._table.state.find(model, number)
        return bool(held and held.published)

    async def solution(self, model: str, number: int) -> Solution:
        """The small part of a version that the site holds."""
        return (await self._held(model, number)).manifest.solution

    async def items(self, model: str, number: int, start: int, stop: int) -> Parameters:
        """The packed items from `start` to `stop`, or to the version's last if that is earlier."""
        held = await self._held(model, number)
        solution = held.manifest.solution
        width = solution.strip_width
        first = min(start // width, len(held.holders) - 1)
        last = max(first, (min(stop, solution.columns) - 1) // width)
        payloads = await asyncio.gather(
            *(self._copies.block(held, i) for i in range(first, last + 1))
        )

        def join() -> Parameters:
            return Parameters.joined(
                parse(payload).block.run(max(start - i * width, 0), max(stop - i * width, 0))
                for i, payload in enumerate(payloads, first)
            )

        return await self._host.compute(join)

    def lost(self) -> list[tuple[Manifest, list[int]]]:
        """The blocks that no node that is up has. Another site must supply them."""
        live = set(self._host.log.live())
        return [
            (held.manifest, indices)
            for held in self._table.state.every()
            if (indices := [i for i, nodes in enumerate(held.holders) if live.isdisjoint(nodes)])
        ]

    async def give_up(self, model: str, number: int) -> None:
        """Drop a version whose lost blocks no site has, even if it is pinned. The latest stays."""
        if held := self._table.state.find(model, number):
            await self._table.propose(Retire(model, number, held.renewals))

    async def export_block(self, model: str, number: int, index: int) -> bytes:
        """A block's bytes, for `import_block` at another site."""
        held = await self._held(model, number)
        held.check_block(index)
        return await self._host.io(bytes, (await self._copies.block(held, index)).data)

    async def import_block(
        self, job: str, payload: Payload, digest: str | None = None
    ) -> StagedBlock:
        """Stage a block from its bytes, which must match `digest` if that is given."""
        found = await self._host.compute(digest_of, payload)
        if digest not in (None, found):
            raise BadInput(f"a block of job {job} has digest {found}, but should have {digest}")
        header, _, block = parse(payload)
        index = header.number
        nodes, products = await asyncio.gather(
            self._copies.put(file_name(job, found), np.frombuffer(payload, np.uint8)),
            self._host.compute(mean_products, block),
        )
        for held in self._table.state.every():
            if held.manifest.job == job and held.manifest.digests[index : index + 1] == [found]:
                await self._upkeep.add_holders(held, index, nodes)
        return StagedBlock(index, found, nodes, products, header.layout.has_reliability)

    def chore(self) -> str | None:
        """What keeps this node from being ready."""
        return self._upkeep.chore()

    def blocks_needing(self, node: str) -> int:
        """How many blocks would be short of copies without `node`. A drain waits for 0."""
        others = set(self._copies.lasting(self._host.log.live())) - {node}
        placement = self._host.log.placement()
        return sum(
            node in nodes and not placement.is_safe(others.intersection(nodes))
            for nodes in self.holders()
        )

    def holders(self) -> list[list[str]]:
        """The nodes that the site log lists for each block of each version."""
        return [nodes for held in self._table.state.every() for nodes in held.holders]

    async def _held(self, model: str, number: int) -> Held:
        if not self._table.state.find(model, number):
            await self._host.log.sync()
        return self._table.state.held(model, number)
