"""How batches, loads, erasures and readmissions get in."""
