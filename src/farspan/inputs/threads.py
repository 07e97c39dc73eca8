"""Work on a stream's chunks with several threads. Arrow, numpy and zlib release the GIL."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import TypeVar

from farspan.config import usable_cores
from farspan.inputs.pool import Pool

THREADS = min(8, usable_cores())  # for one stream, whose reader could not feed more

A = TypeVar("A")
B = TypeVar("B")


def map_ahead(function: Callable[[A], B], chunks: Iterable[A], alone: bool = False) -> Iterator[B]:
    """Like `map`, a few chunks ahead. Results and errors come in the order of the chunks.

    For little work, `alone` is quicker: threads would only hand the GIL to and fro.
    """
    pending: deque[Future[B]] = deque()
    unread = iter(chunks)
    if alone:
        for chunk in unread:  # `map` would take a stray StopIteration for the end
            yield function(chunk)
        return
    with Pool(THREADS) as pool:
        while True:
            try:
                pending.append(pool.submit(function, next(unread)))
            except StopIteration:
                break
            except Exception:
                for earlier in pending:
                    earlier.result()
                raise
            while pending and (len(pending) > THREADS or pending[0].done()):
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


def read_ahead(chunks: Iterator[A]) -> Iterator[A]:
    """Read each chunk on another thread, while the one before it is in use."""
    with Pool(1) as pool:
        coming = pool.submit(next, chunks, None)
        while (chunk := coming.result()) is not None:
            coming = pool.submit(next, chunks, None)
            yield chunk
