"""A site's rows: datasets, batches, receipts, cuts and shards."""
