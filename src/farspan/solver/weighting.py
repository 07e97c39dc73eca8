"""The solver's names for `farspan.weighting`."""

from farspan.weighting import inverse_frequency, scale_rows, weigh

__all__ = ["inverse_frequency", "scale_rows", "weigh"]
