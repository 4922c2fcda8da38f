"""Executors for the tasks that read input: a local pool of threads, or any other."""
