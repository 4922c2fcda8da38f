"""The files of run directories and data directories."""
