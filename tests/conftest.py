"""Tests run side by side, a file at a time."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # its spinning threads slow the others down

# These take a minute or more, so they start first, in this order.
LONGEST = """
    jobs/test_faults campaign/test_private_campaign campaign/test_campaign jobs/test_lifecycle
    engine/test_replay test_fit engine/test_contract border/test_relay jobs/test_losses
    rows/test_processes versions/test_faults algorithm/test_pinned privacy/test_price
    scenarios/test_week scenarios/test_nights leak/test_keys jobs/test_calendar
    kernels/test_products node/test_status scenarios/test_why node/test_deployment
    jobs/test_site_changes rows/test_faults privacy/test_answers kernels/test_other_cpus
    algorithm/test_messages scenarios/test_readers border/test_faults sitelog/test_site
""".split()  # noqa: SIM905


def pytest_collection_modifyitems(items):
    places = {f"tests/{name}.py": place for place, name in enumerate(LONGEST)}
    items.sort(key=lambda item: places.get(item.nodeid.partition("::")[0], len(places)))
