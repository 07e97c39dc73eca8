"""Puts the algorithm on a site's nodes: attempts, placement, memory and stored messages."""
