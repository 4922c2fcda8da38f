"""A replay whose intervals between checkpoints run side by side (docs/guides/audit.md)."""
