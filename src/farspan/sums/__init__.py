"""The sum across sites of a matrix with a line for each item, in each of its forms."""
