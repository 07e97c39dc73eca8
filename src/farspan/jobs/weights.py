"""Seconds for each unit that `cost.py` counts. `benchmarks/cost_model.py` writes this file."""

WEIGHTS = {
    "set_up": 2.62e-08,
    "sparse": 6.05e-11,
    "touched": 6.44e-09,
    "dense": 5.27e-12,
    "streamed": 8.26e-09,
    "coded": 7.31e-08,
    "gathered": 6.71e-09,
    "published": 3.75e-08,
    "solved": 1.41e-09,
    "phase": 0.181,
}
