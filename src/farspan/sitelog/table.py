"""A service's share of the replicated state, and the commands that change it."""

import copy
import logging
from collections.abc import Awaitable, Callable
from typing import Any, Generic, NamedTuple, TypeVar, overload

import msgspec
from msgspec import Struct

from farspan.errors import FarspanError, TooLarge, error_named
from farspan.plain import packed

MAX_COMMAND_BYTES = 16 * 2**20  # a manifest has two k x k matrices, of up to 4 MiB each
PROPOSE_TIMEOUT_S = 15.0

State = TypeVar("State")
Command = TypeVar("Command")
Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class Unreadable(Exception):
    """The log holds something that only another release can have written."""


class Entry(NamedTuple):
    """Where a command stands in the log. Both fields strictly increase along it."""

    index: int  # type: ignore[assignment]
    time_us: int


class Outcome(Struct, frozen=True, array_like=True):
    """What applying a command gave: an encoded result, or an error's kind and message."""

    result: bytes = b""
    error: tuple[str, str] | None = None


class Table(Generic[State, Command]):
    """Replicated state that changes only through `apply`, in log order, on every node.

    Read `state` afresh after each `await`: a node that is far behind has it replaced.
    """

    def __init__(
        self,
        name: str,
        state_type: type[State],
        command_type: Any,
        initial: State,
        apply: Callable[[State, Command, Entry], Any],
        submit: Callable[[str, bytes, float], Awaitable[Outcome]],
        restorable: bool = True,
    ) -> None:
        self.name = name
        self.restorable = restorable  # backups have it; the others are about the present nodes
        self.state = copy.deepcopy(initial)
        self._initial = initial
        self._states = msgspec.msgpack.Decoder(state_type)
        self._commands = msgspec.msgpack.Decoder(command_type)
        self._apply = apply
        self._submit = submit

    @overload
    async def propose(
        self, command: Command, result_type: type[Result], *, timeout_s: float = ...
    ) -> Result: ...

    @overload
    async def propose(
        self, command: Command, result_type: Any = ..., *, timeout_s: float = ...
    ) -> Any: ...

    async def propose(
        self, command: Command, result_type: Any = Any, *, timeout_s: float = PROPOSE_TIMEOUT_S
    ) -> Any:
        """Return `apply`'s result once the command is committed and applied on this node.

        The command is sent again after a change of leader, so it must be idempotent.
        After `Unavailable` it may or may not take effect.
        """
        payload = packed(command)
        if len(payload) > MAX_COMMAND_BYTES:
            raise TooLarge(
                f"a command to table {self.name} has {len(payload)} bytes; "
                f"the site log takes at most {MAX_COMMAND_BYTES}"
            )
        payload = packed(self._commands.decode(payload))  # an ill-typed one fails only here
        outcome = await self._submit(self.name, payload, timeout_s)
        if outcome.error:
            raise error_named(*outcome.error)
        return msgspec.msgpack.decode(outcome.result, type=result_type or type(None))

    def run(self, payload: bytes, entry: Entry, strict: bool = False) -> Outcome:
        """Apply one committed command. If `strict`, it must have no field that is unknown here."""
        command = self._decode(self._commands, payload, f"entry {entry.index}", strict)
        try:
            result = self._apply(self.state, command, entry)
            return Outcome(msgspec.msgpack.encode(result))
        except FarspanError as error:
            return Outcome(error=(type(error).__name__, str(error)))
        except (MemoryError, RecursionError, Unreadable):
            raise  # other nodes may not fail alike
        except Exception as error:
            # Every node fails alike here. Stopping would stop the site again at each restart.
            logger.exception("entry %d failed in table %s", entry.index, self.name)
            return Outcome(error=("FarspanError", f"table {self.name} failed: {error!r}"))

    def command(self, payload: bytes) -> Command:
        command: Command = self._decode(self._commands, payload, "an entry")
        return command

    def dump(self) -> bytes:
        return msgspec.msgpack.encode(self.state)

    def restore(self, dumped: bytes | None, strict: bool = False) -> None:
        self.state = self.parse(dumped, strict)

    def parse(self, dumped: bytes | None, strict: bool = False) -> State:
        if dumped is None:
            return copy.deepcopy(self._initial)
        state: State = self._decode(self._states, dumped, "the checkpoint", strict)
        return state

    def _decode(
        self, decoder: msgspec.msgpack.Decoder[Any], payload: bytes, what: str, strict: bool = False
    ) -> Any:
        """A node of any release must be able to join, so the tables about nodes are not strict."""
        try:
            value = decoder.decode(payload)
        except msgspec.DecodeError as error:
            raise Unreadable(f"{what} of table {self.name} ({error})") from None
        again = packed(value) if strict and self.restorable else payload
        if again != payload and (field := _dropped(*map(msgspec.msgpack.decode, (payload, again)))):
            raise Unreadable(f"{what} of table {self.name} (unknown field {field})")
        return value


def _dropped(sent: Any, read: Any) -> str:
    """A field that decoding has left out, if there is any."""
    if isinstance(sent, list) and isinstance(read, list):
        sent, read = dict(enumerate(sent)), dict(enumerate(read))
    if not (isinstance(sent, dict) and isinstance(read, dict)):
        return ""
    found = (_dropped(each, read[key]) if key in read else repr(key) for key, each in sent.items())
    return next(filter(None, found), "")


def keep_first(kept: list[bytes], offered: bytes, _: Entry) -> None:
    """The `apply` of a table that holds one secret."""
    if not kept:
        kept.append(offered)
