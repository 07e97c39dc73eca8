"""Runs one tapped job, and tries every recovery on what a site sent."""

import scipy.sparse as sp

from tests.leak.recover import guesses
from tests.leak.score import mark
from tests.leak.view import views


def observe(federation, run, settings=None):
    """The job's model, and the arguments of `marks` by site. The first site coordinates."""
    for client in run.clients:
        client.audit.tap(True)
    sites = federation.sites
    model = run.fit(settings, coordinator=sites[0])
    rows = dict(zip(sites, run.matrices, strict=True))
    everyone = sp.vstack(run.matrices, format="csr")
    seen = views(run.clients, sites, model)
    return model, {site: (view, rows[site], everyone) for site, view in seen}


def marks(view, rows, everyone):
    """What each recovery achieves, by its name, and what they achieve together."""
    found = {name: list(each) for name, each in guesses(view)}
    found["together"] = [items for each in found.values() for items in each]
    return {name: mark(each, rows, everyone) for name, each in found.items()}
