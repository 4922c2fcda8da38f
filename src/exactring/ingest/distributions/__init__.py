"""Each column's distribution in training, and how new rows differ from it."""
