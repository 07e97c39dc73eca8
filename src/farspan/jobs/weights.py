"""Seconds for each unit that `cost.py` counts. `benchmarks/cost_model.py` writes this file."""

WEIGHTS = {
    "set_up": 2.58e-08,
    "sparse": 5.79e-11,
    "touched": 3.16e-09,
    "dense": 5.64e-12,
    "streamed": 1.17e-08,
    "coded": 4.6e-08,
    "gathered": 7.46e-09,
    "published": 3.88e-08,
    "solved": 1.62e-09,
    "phase": 0.184,
}
