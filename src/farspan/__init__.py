"""Principal components of a huge sparse matrix whose rows stay at distant sites."""
