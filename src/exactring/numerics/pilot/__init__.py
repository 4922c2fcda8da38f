"""Forward sampling: the pilot network that chooses a step's records, and its training."""
