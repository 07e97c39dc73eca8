"""The exposure budget: how much of its rows a site has shown, and may still show."""
