"""CSV files as chunks: blocks, the header, fields, and the lines that are no records."""
