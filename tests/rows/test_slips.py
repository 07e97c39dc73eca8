"""What a program may pass by mistake, or in a narrow type."""

import numpy as np
import pandas as pd
import pytest
import scipy.sparse as sp

from farspan.errors import BadInput
from farspan.rows.batch import Batch


@pytest.mark.parametrize("form", [list, pd.Series, np.array])
def test_a_mask_is_no_list_of_keys(form):
    with pytest.raises(BadInput, match="not bool"):
        Batch.erasing(form([False, True]))


@pytest.mark.parametrize("form", [sp.coo_array, sp.coo_matrix])
@pytest.mark.parametrize("dtype", ["i1", "u1", "?"])
def test_duplicates_are_not_summed_in_a_narrow_type(form, dtype):
    clicks = form((np.ones(300, dtype), ([0] * 300, [1] * 300)), (1, 8))
    assert Batch.from_matrix(["ann"], clicks).values.tolist() == [300]
    assert clicks.nnz == 300
