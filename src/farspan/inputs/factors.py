"""Real values for generated rows: a dense matrix of low rank plus noise, seen at some entries.

Every item loads on every factor, with a sign from a hash. The factors fade slowly and stand little
above the noise, so the spectrum is flat: the hard case for the solver's rounds and bytes.
"""

import math

import numpy as np

from farspan.kernels.jit import Array, kernel
from farspan.kernels.scramble import scramble

_FADE = 0.3  # the first factor is this much stronger than the last
_SIGNAL, _NOISE = 0.6, 0.55  # variances; the signal's is before fading
_SITE_SHIFT = 0.3  # of a site's scores on its own factors, in standard deviations


def factor_values(
    seed: int, site: int, sites: int, factors: int, start: int, indptr: Array, indices: Array
) -> Array:
    """float32 values of about unit variance, for a site's CSR rows from number `start` on."""
    strengths = np.zeros(-(-factors // 64) * 64)
    strengths[:factors] = math.sqrt(_SIGNAL / factors) / (1 + _FADE * np.arange(factors) / factors)
    shifts = _SITE_SHIFT * (np.arange(len(strengths)) % sites == site)
    sums = np.empty((len(strengths) // 8, 256), np.float32)
    values = np.empty(len(indices), np.float32)
    _fill(int(seed), (site << 40) + start, strengths, shifts, indptr, indices, sums, values)
    return values


@kernel
def _fill(
    seed: int,
    first_row: int,
    strengths: Array,
    shifts: Array,
    indptr: Array,
    indices: Array,
    sums: Array,
    values: Array,
) -> None:
    """`sums[g, signs]` is a row's sum over the g-th eight factors, for each choice of signs."""
    item_seed = scramble(~seed)
    for row in range(len(indptr) - 1):
        row_seed = scramble(scramble(item_seed) ^ first_row + row)
        for group in range(len(sums)):
            sums[group, 0] = 0
            for bit in range(8):
                factor = 8 * group + bit
                score = strengths[factor] * (_normal(row_seed + factor) + shifts[factor])
                for signs in range(1 << bit):
                    sums[group, signs + (1 << bit)] = sums[group, signs] + np.float32(score)
                    sums[group, signs] -= np.float32(score)
        for entry in range(indptr[row], indptr[row + 1]):
            total = np.float32(math.sqrt(_NOISE) * _normal(row_seed - 1 - indices[entry]))
            for word in range(len(sums) // 8):
                bits = scramble(item_seed + (word << 32) + indices[entry])
                for byte in range(8):
                    total += sums[np.uint64(8 * word + byte), np.uint64(bits >> 8 * byte & 255)]
            values[entry] = total


@kernel
def _normal(seed: int) -> float:
    """Nearly: the sum of four uniform numbers."""
    bits, total = scramble(seed), 0
    for quarter in range(4):
        total += bits >> 16 * quarter & 0xFFFF
    return (total / 0xFFFF - 2) * math.sqrt(3)
