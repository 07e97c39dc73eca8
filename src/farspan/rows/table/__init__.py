"""Rules that read or change the table alone, with no disk and no network."""
