"""Compares the times of a loader's files with those of the site's erasures."""

import numpy as np

from farspan.errors import BadInput
from farspan.rows.api import Span
from farspan.rows.erasures import last_asked_us
from farspan.rows.state import CLOSE_US, Erased
from farspan.rows.texts import Texts


def ahead_us(site_us: int, loader_us: int) -> int:
    """How far the site's clocks are ahead of a loader's. A request's own delay is no difference."""
    return site_us - loader_us if abs(site_us - loader_us) > CLOSE_US else 0


def erased_in(
    span: Span, ahead_us: int, erased: list[Erased], keys: Texts
) -> dict[str, int] | None:
    """When each key was last erased in a span, by the loader's clock. None if no key at all was."""
    first_us, last_us = span.after_us + min(0, ahead_us), span.until_us + max(0, ahead_us)
    if span.in_store and ahead_us and any(first_us < each.asked_us <= last_us for each in erased):
        raise BadInput(
            f"the site's clocks are {ahead_us / 1e6:+.0f} s from this loader's, so it cannot tell "
            "whether these files are older than an erasure; set the clocks, or pass --as-of"
        )
    within = [each for each in erased if span.after_us < each.asked_us - ahead_us <= span.until_us]
    if not within:
        return None
    asked_us = last_asked_us(keys, within)
    return {keys[at]: int(asked_us[at]) - ahead_us for at in np.flatnonzero(asked_us).tolist()}
