"""Runs one site's part of a job on that site's nodes."""
