"""Converting the data directories of earlier releases."""
