"""Tests run side by side, a file at a time."""

import os

import pytest

import farspan.node.pinning  # noqa: F401 (jobs in this process then have the bits of a node's)

os.environ.setdefault("FARSPAN_VALIDATE", "1")  # nodes check the rows' table after every entry

# These take a minute or more, so they start first, in this order.
LONGEST = """
    campaign/test_private_campaign campaign/test_campaign jobs/test_lifecycle jobs/test_faults
    scenarios/test_fortnight inputs/test_random_loaders privacy/test_ratings jobs/test_disputes
    engine/test_contract jobs/test_late_sites engine/test_replay test_fit jobs/test_losses
    test_night_benchmark stored/test_releases known/test_variances privacy/test_trends
    border/test_relay versions/test_faults rows/test_processes algorithm/test_pinned
    privacy/test_price jobs/test_calendar rows/test_faults scenarios/test_week engine/test_lasting
    scenarios/test_nights scenarios/test_readers leak/test_keys kernels/test_products
    node/test_status scenarios/test_why node/test_deployment jobs/test_site_changes
    privacy/test_answers kernels/test_other_cpus algorithm/test_messages border/test_faults
    scores/test_faults scores/test_export page/test_waits page/test_site page/test_rounds
    scenarios/test_zones scenarios/test_third_copy rows/test_zones engine/test_slow_devices
""".split()  # noqa: SIM905


@pytest.fixture(scope="session", autouse=True)
def _nodes_cache_folder(tmp_path_factory):
    os.environ["CACHE_DIRECTORY"] = str(tmp_path_factory.mktemp("cache"))


def pytest_collection_modifyitems(items):
    places = {f"tests/{name}.py": place for place, name in enumerate(LONGEST)}
    items.sort(key=lambda item: places.get(item.nodeid.partition("::")[0], len(places)))
