"""A worker's access to a dataset in an object store."""
