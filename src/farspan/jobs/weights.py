"""Seconds for each unit that `cost.py` counts. `benchmarks/cost_model.py` writes this file."""

WEIGHTS = {
    "tallied": 4.33e-06,
    "set_up": 2.89e-08,
    "sparse": 5.41e-11,
    "touched": 2.57e-09,
    "scored": 1.57e-07,
    "dense": 6.14e-12,
    "streamed": 4.23e-09,
    "coded": 2.73e-08,
    "gathered": 6.36e-09,
    "published": 3.44e-08,
    "solved": 1.51e-09,
    "phase": 0.119,
}
