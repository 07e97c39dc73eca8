"""Models, and the life of a job across sites: submission, plan, byte cap and commit."""
