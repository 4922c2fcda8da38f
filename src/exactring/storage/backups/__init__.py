"""The format of a backup outside the cluster (docs/backups.md)."""
