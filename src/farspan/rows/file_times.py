"""Compares the times of a loader's files with those of the site's erasures."""

import numpy as np

from farspan.errors import BadInput
from farspan.rows.api import Age, Span
from farspan.rows.batch import Batch
from farspan.rows.erasures import is_older, last_asked_us, without
from farspan.rows.segment import hash_keys
from farspan.rows.state import CLOSE_US, Erased, Ledger
from farspan.rows.texts import Texts


def ahead_us(site_us: int, loader_us: int) -> int:
    """How far the site's clocks are ahead of a loader's. A request's own delay is no difference."""
    return site_us - loader_us if abs(site_us - loader_us) > CLOSE_US else 0


def erased_in(span: Span, ahead_us: int, erased: list[Erased], keys: Texts) -> dict[str, int]:
    """When each key was last erased in a span.

    A store or a network disk dates files by a clock of its own, which may agree with either.
    """
    first_us, last_us = span.after_us + min(0, ahead_us), span.until_us + max(0, ahead_us)
    asked_us = last_asked_us(keys, [each for each in erased if first_us < each.asked_us <= last_us])
    if ahead_us and asked_us.any():
        raise BadInput(
            f"the site's clocks are {ahead_us / 1e6:+.0f} s from this loader's, so it cannot tell "
            "whether these files are older than an erasure; set the clocks, or pass --as-of"
        )
    return {keys[at]: int(asked_us[at]) for at in np.flatnonzero(asked_us).tolist()}


def barring(ledger: Ledger, age: Age) -> list[Erased]:
    """The erasures that a load of that age is older than."""
    if age.load:
        return list(filter(is_older(ledger, f"{age.load}:0"), ledger.erased))
    return [
        each
        for each in ledger.erased
        if age.first_us < (each.first_us or each.time_us) or age.written_us < each.asked_us
    ]


def returning(batch: Batch, erased: list[Erased], barred: list[Erased]) -> list[str] | None:
    """The keys that are erased and not barred. None if no key at all is erased."""
    if not erased:
        return None
    let_in, _ = without(batch, barred)
    others = hash_keys(without(let_in, erased)[0].keys)
    return list(let_in.keys.take(np.flatnonzero(~np.isin(hash_keys(let_in.keys), others))))
