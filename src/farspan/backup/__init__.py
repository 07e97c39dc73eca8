"""Backups of a site to a folder or S3, and restores from them."""
