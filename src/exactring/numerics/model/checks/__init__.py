"""The proof of the bounds, and the checksums and recomputed rows that find wrong values."""
