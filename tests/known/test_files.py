"""Open bugs of reading files. Each is described in the README's known issues."""

import pytest

from farspan.errors import BadInput
from tests.inputs.site import running
from tests.inputs.support import read, write
from tests.rows.support import quick_service


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=pytest.fail.Exception)


@known("a sound file has the same bytes")
def test_a_lone_text_file_that_is_cut_within_a_value_is_refused(tmp_path):
    with pytest.raises(BadInput):
        read(write(tmp_path, "plays.csv", "user,item,plays\nann,jazz,123\n"[:-2]))


@known("a sound export has the same files, and this load would drop no row")
def test_an_emptied_first_part_without_checksums_is_refused(tmp_path):
    for name, text in {"part-00000.csv": "", "part-00001.csv": "u1,7,1\n", "_SUCCESS": ""}.items():
        write(tmp_path, name, text)
    with pytest.raises(BadInput):
        read(tmp_path)


@known("a title looks the same")
def test_a_list_of_phrases_that_occur_nowhere_else_is_refused(tmp_path):
    with pytest.raises(BadInput):
        read(write(tmp_path, "plays.csv", "user,item\nann,Miles Davis|John Coltrane\n"))


@known("only the catalogue's items are compared, and not those that entries wait for")
def test_an_item_is_not_added_beside_an_awaited_one_with_padding(tmp_path):
    with running(tmp_path, quick_service()) as site:
        site.declare()
        site.load([("bo", "new  ", 4)], unknown_items="skip")
        with pytest.raises(BadInput):
            site.load([("ann", "new", 3)], unknown_items="add")
