"""Ending a command on a signal, soon, and without cutting its clean-up short."""

import signal
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

AGAIN_S = 2.0


class Signalled(SystemExit):
    """An event loop lets this kind through, where it would only log another `BaseException`."""

    def __init__(self, number: int) -> None:
        self.exit_code = 128 + number
        super().__init__(self.exit_code)


@contextmanager
def ended_by_signals() -> Iterator[Callable[[], None]]:
    """Raise `Signalled` in the main thread. Once the yielded function is called, only at the end.

    It is raised again and again: Python drops an exception inside a finaliser, and a pool of
    threads holds one back until its work is done.
    """
    received: list[int] = []
    deferred = False

    def defer() -> None:
        nonlocal deferred
        deferred = True

    def interrupt(number: int, _: object) -> None:
        received.append(number)
        if not deferred:
            signal.setitimer(signal.ITIMER_REAL, AGAIN_S)
            raise Signalled(received[0])

    with ExitStack() as stack:
        for number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if number == signal.SIGALRM or signal.getsignal(number) != signal.SIG_IGN:  # nohup
                stack.callback(signal.signal, number, signal.signal(number, interrupt))
        try:
            yield defer
        finally:
            defer()
            signal.setitimer(signal.ITIMER_REAL, 0)
    if received:
        raise Signalled(received[0])
