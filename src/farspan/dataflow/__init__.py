"""What the algorithm runs on: arrays in parts, spread over a site's nodes, and messages."""
