"""Arrays to bytes and back: lossy for the big matrices, exact for the rest."""
