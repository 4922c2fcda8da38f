"""The format of a backup outside the cluster (docs/guides/backups.md)."""
