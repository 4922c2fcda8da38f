"""A replay whose intervals between checkpoints run side by side (docs/audit.md)."""
