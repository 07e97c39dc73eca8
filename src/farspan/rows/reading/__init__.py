"""How a cut's rows get out."""
