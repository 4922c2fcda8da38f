"""Helpers that ingest/test_prepare_resume.py shares with other tests."""

import itertools

from exactring.compat.readers import checkpoints
from exactring.engines import task_runner


def interrupt_saves(monkeypatch, period, error=KeyboardInterrupt):
    """Raise error instead of every period-th checkpoint, when the files are ahead of the last."""
    write_checkpoint, numbers = task_runner.write_checked_file, itertools.count(1)

    def write_or_raise(*arguments):
        if next(numbers) % period == 0:
            raise error
        write_checkpoint(*arguments)

    for module in task_runner, checkpoints:
        monkeypatch.setattr(module, "write_checked_file", write_or_raise)
