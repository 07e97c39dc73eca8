"""Scores, picks and anomalies of the rows that a site holds. None of them leaves the site."""
