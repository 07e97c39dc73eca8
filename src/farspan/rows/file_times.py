"""Compares the times of a loader's files with those of the site's erasures."""

import numpy as np

from farspan.rows.api import Span
from farspan.rows.erasures import last_asked_us
from farspan.rows.state import CLOSE_US, Erased
from farspan.rows.texts import Texts


def ahead_us(site_us: int, loader_us: int) -> int:
    """How far the site's clocks are ahead of a loader's. A request's own delay is no difference.

    A loader gives 0 for the clock of a store, which is taken to be right.
    """
    return site_us - loader_us if loader_us and abs(site_us - loader_us) > CLOSE_US else 0


def erased_in(
    span: Span, ahead_us: int, erased: list[Erased], keys: Texts
) -> dict[str, int] | None:
    """When each key was last erased in a span, by the loader's clock. None if no key at all was."""
    within = [each for each in erased if span.after_us < each.asked_us - ahead_us <= span.until_us]
    if not within:
        return None
    asked_us = last_asked_us(keys, within)
    return {keys[at]: int(asked_us[at]) - ahead_us for at in np.flatnonzero(asked_us).tolist()}
