"""Carries the state machine's messages between nodes. It may lose some, never hoard them."""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Iterable

from farspan.errors import FarspanError, Unavailable
from farspan.sitelog.messages import FORMAT, AnyMessage, Install
from farspan.transport.rpc import Method, Rpc

MAX_QUEUED = 8  # for one node; the newest are kept
MAX_OPEN_CALLS = 16  # to one node, so that a heartbeat can pass a checkpoint or a lost call
CALL_TIMEOUT_S = 4.0

# The answer holds whatever the other node has for the caller, which saves it a call.
EXCHANGE: Method[list[AnyMessage], list[AnyMessage]] = Method(
    f"sitelog.{FORMAT}.exchange", list[AnyMessage], list[AnyMessage]
)

Deliver = Callable[[list[AnyMessage]], None]

logger = logging.getLogger(__name__)


class Network:
    """`deliver` must send its replies before it returns, and `deliver_answers` need not."""

    def __init__(self, rpc: Rpc, deliver: Deliver, deliver_answers: Deliver) -> None:
        self._rpc = rpc
        self._deliver = deliver
        self._deliver_answers = deliver_answers
        self._queues: dict[str, deque[AnyMessage]] = defaultdict(lambda: deque(maxlen=MAX_QUEUED))
        self._calls: dict[str, set[asyncio.Task[None]]] = defaultdict(set)
        self._answering: str | None = None
        rpc.serve(EXCHANGE, self._answer)

    def send(self, messages: list[tuple[str, AnyMessage]]) -> None:
        for node, message in messages:
            self._queues[node].append(message)
        for node in {node for node, _ in messages} - {self._answering}:
            self._dispatch(node)

    async def close(self) -> None:
        self._queues.clear()
        calls = [call for calls in self._calls.values() for call in calls]
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)

    def _dispatch(self, node: str) -> None:
        calls = self._calls[node]
        if self._queues[node] and len(calls) < MAX_OPEN_CALLS:
            call = asyncio.create_task(self._call(node, self._take(node)))
            calls.add(call)
            call.add_done_callback(calls.discard)
            call.add_done_callback(lambda _: self._dispatch(node))

    def _take(self, node: str) -> list[AnyMessage]:
        return list(self._queues.pop(node, ()))

    async def _call(self, node: str, messages: list[AnyMessage]) -> None:
        timeout_s = CALL_TIMEOUT_S + sum(each.checkpoint.transfer_s for each in _installs(messages))
        try:
            answers = await self._rpc.call(node, EXCHANGE, messages, timeout_s)
        except Unavailable:
            return
        except FarspanError as error:
            logger.warning("node %s refused the site log's messages: %s", node, error)
            return
        self._deliver_answers(answers)

    async def _answer(self, messages: list[AnyMessage]) -> list[AnyMessage]:
        self._answering = sender = messages[0].sender
        try:
            self._deliver(messages)
        finally:
            self._answering = None
        if _installs(self._queues[sender]):  # which the caller's timeout does not allow for
            self._dispatch(sender)
            return []
        return self._take(sender)


def _installs(messages: Iterable[AnyMessage]) -> list[Install]:
    return [message for message in messages if isinstance(message, Install)]
