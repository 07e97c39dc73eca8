"""The solver's names for `farspan.arrays`."""

from farspan.arrays import Array, log, noise, reciprocal, row_of_each_entry

__all__ = ["Array", "log", "noise", "reciprocal", "row_of_each_entry"]
