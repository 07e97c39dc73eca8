"""Open bugs of reading files. Each is described in the README's known issues."""

import pytest

from farspan.errors import BadInput
from tests.inputs.support import read, write


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=pytest.fail.Exception)


@known("a sound file has the same bytes")
def test_a_lone_text_file_that_is_cut_within_a_value_is_refused(tmp_path):
    with pytest.raises(BadInput):
        read(write(tmp_path, "plays.csv", "user,item,plays\nann,jazz,123\n"[:-2]))
