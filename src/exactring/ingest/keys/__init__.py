"""Key columns, and the exclusions that select records by them."""
