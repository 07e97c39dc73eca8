import asyncio

import pytest

from tests.rows.support import COLUMNS, quick_service
from tests.support.site import Cluster


@pytest.fixture(autouse=True)
def _no_entry_breaks_the_table(caplog):
    """Nodes check the invariants after every entry, but nobody waits for some entries' answers."""
    yield
    failed = [r for r in caplog.get_records("call") if "failed in table" in r.getMessage()]
    assert not failed, failed[0].exc_info


@pytest.fixture
def with_dataset(tmp_path):
    """Runs `story(site, rows)` at a site that has dataset d."""

    def run(story, window_days=None, **timing):
        async def main():
            async with Cluster(tmp_path, quick_service(**timing)) as cluster:
                rows = cluster.site.services["n0"]
                await rows.catalogues.set_width("d", COLUMNS, window_days)
                await story(cluster.site, rows)

        asyncio.run(main())

    return run
