"""Snapshots of Delta Lake and Iceberg tables (journal/table-snapshots.md)."""
