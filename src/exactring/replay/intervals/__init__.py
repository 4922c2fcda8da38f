"""A replay whose intervals run side by side (docs/guides/parallel-replay.md)."""
