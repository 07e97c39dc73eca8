"""The parts of cost_model.py and sizing.py."""
