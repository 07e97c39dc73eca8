"""Ordinary rows, among which the tests plant unusual ones."""

from farspan.inputs.generate import Recipe, matrix
from farspan.specs import SolverSettings

ANY_COST = SolverSettings(max_privacy_cost=1)


def generated(*shape, sites=4, **fields):
    recipe = Recipe(*shape, sites=sites, tastes=20, **fields)
    return [matrix(recipe, site) for site in range(sites)]
