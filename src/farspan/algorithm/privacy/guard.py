"""What a site knows about its own rows in a job that any site wants private."""

from typing import NamedTuple

from farspan.algorithm.privacy.noise import Noise
from farspan.algorithm.privacy.sizes import Survey
from farspan.dataflow.parts import Parts


class Guard(NamedTuple):
    """Sizes are those of the scaled matrix that the products see."""

    private: bool  # whether this site is one of those
    sizes: Parts  # each shard's `RowSizes`
    survey: Survey
    noise: Noise
