"""Sockets and identity: calls between a site's nodes, and HTTPS for everyone else."""
