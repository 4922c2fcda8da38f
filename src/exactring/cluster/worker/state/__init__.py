"""A worker's training state: keeping, loading, saving and uploading it."""
