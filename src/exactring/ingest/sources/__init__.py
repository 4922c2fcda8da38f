"""Reading raw tables: from files to chunks of rows, and from cells to values."""
