"""Works on vectors over all items a band at a time, so that no temporary is as long as they are."""

from collections.abc import Callable, Iterable, Iterator
from functools import wraps
from typing import Any, ParamSpec, TypeVar, cast

import numpy as np

Given = ParamSpec("Given")
T = TypeVar("T")

BAND = 2**15  # items


def banded(work: Callable[Given, T]) -> Callable[Given, T]:
    """For a function in which line i of each result follows from line i of each array alone.

    Its arguments and its result may be arrays, tuples of them, or what is the same for all lines.
    """

    @wraps(work)
    def in_bands(*given: Given.args, **options: Given.kwargs) -> T:
        length = max(map(len, _arrays(given)), default=0)
        if length <= BAND:
            return work(*given, **options)
        for first in range(0, length, BAND):
            band = slice(first, first + BAND)
            found = work(*_with(given, (array[band] for array in _arrays(given))), **options)
            if not first:
                wholes = [np.empty((length, *a.shape[1:]), a.dtype) for a in _arrays(found)]
            for whole, part in zip(wholes, _arrays(found), strict=True):
                whole[band] = part
        return cast(T, _with(found, iter(wholes)))

    return in_bands


def _arrays(value: object) -> Iterable[Any]:
    if isinstance(value, tuple):
        return [array for each in value for array in _arrays(each)]
    return [value] if isinstance(value, np.ndarray) and value.ndim else []


def _with(value: Any, arrays: Iterator[Any]) -> Any:
    """The value, with the next of these in place of each of its own."""
    if isinstance(value, tuple):
        return getattr(value, "_make", tuple)([_with(each, arrays) for each in value])
    return next(arrays) if _arrays(value) else value
