"""Files of rows: their records, pages and packing, and the fold of versions into rows."""
