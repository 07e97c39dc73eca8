"""The one way out of a site: metered, capped and on the record."""
