"""Helpers that ingest/test_prepare_resume.py shares with other tests."""

import itertools

from exactring.compat.readers.checkpoints import Checkpoints


def interrupt_saves(monkeypatch, period, error=KeyboardInterrupt):
    """Raise error instead of every period-th checkpoint, when the files are ahead of the last."""
    save_checkpoint, numbers = Checkpoints._save_checkpoint, itertools.count(1)

    def save_or_raise(*arguments):
        if next(numbers) % period == 0:
            raise error
        save_checkpoint(*arguments)

    monkeypatch.setattr(Checkpoints, "_save_checkpoint", save_or_raise)
