"""Counts work as the lines of the product that run, which no machine's speed can change."""

import sys
from contextlib import contextmanager

LINEAR = 5  # times the work, at most, for four times the size


@contextmanager
def counting(*functions):
    """A list whose item is the count so far. With `functions`, only lines under those count."""
    lines, codes = [0], {function.__code__ for function in functions}

    def count(frame, event, _):
        lines[0] += event == "line"
        return count

    def enter(frame, *_):
        above = frame
        while codes and above and above.f_code not in codes:
            above = above.f_back
        return count if above and frame.f_globals["__name__"].startswith("farspan.") else None

    before = sys.gettrace()
    sys.settrace(enter)
    try:
        yield lines
    finally:
        sys.settrace(before)


def lines_of(work, *args):
    with counting() as lines:
        work(*args)
    return lines[0]
