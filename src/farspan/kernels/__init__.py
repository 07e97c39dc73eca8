"""Compiled sparse products whose bits are the same on every CPU."""
