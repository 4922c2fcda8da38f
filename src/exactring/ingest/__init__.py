"""From Parquet and CSV files to datasets and encoded rows."""
