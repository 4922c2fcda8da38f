"""Ending a function at each of its changes to the file system in turn."""

import itertools
import os
import shutil

import pytest

from exactring.storage.directories import mirrored_file


class SimulatedCrash(BaseException):
    pass


def crash_at_operation(function, operation_index, generator):
    """Call function, and return whether it was ended. That tears a write of the machine record."""
    indices = itertools.count()

    def wrap_operation(operation, leave_remains=lambda *_: None):
        def run_operation(*arguments, **keywords):
            if next(indices) >= operation_index:
                leave_remains(*arguments)
                raise SimulatedCrash
            return operation(*arguments, **keywords)

        return run_operation

    def tear_write(path, content, _flags):
        start, stop = sorted(generator.choices(range(len(content.rstrip())), k=2))
        with path.open("r+b") as file:
            file.seek(start := generator.choice([0, start]))
            file.write(generator.choice([content[start:stop], bytes(stop - start), b""]))

    with pytest.MonkeyPatch.context() as patch:
        for name in ("rename", "replace", "unlink", "rmdir", "mkdir", "fsync"):
            operation = (lambda _: None) if name == "fsync" else getattr(os, name)
            patch.setattr(os, name, wrap_operation(operation))
        overwrite_file = wrap_operation(mirrored_file._overwrite_file, tear_write)
        patch.setattr(mirrored_file, "_overwrite_file", overwrite_file)
        try:
            function()
        except SimulatedCrash:
            return True
    return False


def generate_crashed_copies(directory, function, generator):
    """Yield a copy of directory for each operation at which function(copy) can crash."""
    copy = directory.with_name("crashed")
    for operation_index in itertools.count():
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(directory, copy)
        if not crash_at_operation(lambda: function(copy), operation_index, generator):
            assert operation_index > 2
            return
        yield copy
