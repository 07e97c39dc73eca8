"""Keeps the numbered versions of each model at a site, and serves them to readers."""
