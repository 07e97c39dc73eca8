"""The small replicated log that a site's nodes agree on, and the host that services run in."""
