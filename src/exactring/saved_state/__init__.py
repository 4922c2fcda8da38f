"""Reading the saved state of a run directory, a cluster or a bundle."""
