"""Judges and presents a version: the accuracy check and the HTML report."""
