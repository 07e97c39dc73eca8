"""Known issues of privacy's reported cost. The README lists each."""

from tests.known.test_answers import known
from tests.privacy.test_figures import private
from tests.privacy.test_price import generated, with_crowds
from tests.privacy.test_trends import excess


@known("each may be a single row, so no marks match them, and heavy users are nearly as long")
def test_small_crowds_of_long_rows_are_priced():
    sites = with_crowds(generated(20_000, 400, 20), 4, 8, 3000, 1)
    assert excess(sites, private(sites, 8)) <= 0
