"""Seconds for each unit that `cost.py` counts. `benchmarks/cost_model.py` writes this file."""

WEIGHTS = {
    "tallied": 1.92e-06,
    "set_up": 3.21e-08,
    "sparse": 6.73e-11,
    "touched": 2.33e-09,
    "scored": 2.61e-07,
    "dense": 6.69e-12,
    "streamed": 3.8e-09,
    "coded": 7.9e-08,
    "gathered": 4.88e-09,
    "published": 3.22e-08,
    "solved": 3.62e-10,
    "phase": 0.1,
}
