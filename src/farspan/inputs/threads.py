"""Work on a stream's chunks with several threads. Arrow and numpy release the GIL."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from farspan.config import usable_cores

THREADS = min(6, usable_cores())

A = TypeVar("A")
B = TypeVar("B")


def map_ahead(function: Callable[[A], B], chunks: Iterable[A]) -> Iterator[B]:
    """Like `map`, a few chunks ahead. Results and errors come in the order of the chunks."""
    pending: deque[Future[B]] = deque()
    unread = iter(chunks)
    with ThreadPoolExecutor(THREADS) as pool:
        while True:
            try:
                pending.append(pool.submit(function, next(unread)))
            except StopIteration:
                break
            except Exception:
                for earlier in pending:
                    earlier.result()
                raise
            if len(pending) > THREADS:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
