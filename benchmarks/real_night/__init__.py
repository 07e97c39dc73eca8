"""The parts of benchmarks/night.py."""
