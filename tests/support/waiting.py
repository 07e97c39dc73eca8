"""Polling, for tests of real processes."""

import time


def until(condition, patience_s=90):
    """Poll until the condition is true, and return its value."""
    deadline_s = time.monotonic() + patience_s
    while not (value := condition()):
        assert time.monotonic() < deadline_s
        time.sleep(0.05)
    return value
