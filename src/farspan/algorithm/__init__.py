"""The method: one loop over a site's rows and a sum across sites. No I/O and no clock."""
