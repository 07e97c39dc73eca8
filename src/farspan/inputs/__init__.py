"""Files and matrices, read as batches of keyed rows."""
