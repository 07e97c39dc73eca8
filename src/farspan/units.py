"""Durations as people type them, and sizes and counts as they read them."""

import re

from farspan.errors import BadInput

_SECONDS = {"": 1, "s": 1, "m": 60, "h": 3600, "d": 86_400}


def parse_seconds(text: str) -> float:
    match = re.fullmatch(r"(\d{1,12}(?:\.\d+)?) *([smhd]?)", text.strip())
    if match is None:
        raise BadInput(f"{text!r} is not a duration, such as 90s, 15m or 6h")
    return float(match[1]) * _SECONDS[match[2]]


def describe_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'s' * (count != 1)}"


def describe_bytes(count: float) -> str:
    for power, unit in ((4, "TB"), (3, "GB"), (2, "MB"), (1, "kB")):
        if count >= 1000**power:
            return f"{count / 1000**power:.1f} {unit}"
    return f"{count:.0f} B"
