"""The `private` policy: bounded rows, noise on all that leaves a site, and the price of both."""
