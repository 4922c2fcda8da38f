"""Helpers that numerics/test_monotonic.py shares with other tests."""


def list_masters(trainer):
    counts = trainer.layout.chunk_value_counts
    return [trainer.held_state.export_chunk(i).view("<i4")[:n] for i, n in enumerate(counts)]
