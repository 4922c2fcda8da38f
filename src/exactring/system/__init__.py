"""Files, locks, threads, forks and the resources of this host."""
