"""Output files and directories that appear complete or not at all."""

import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO, cast

from exactring.errors import InputError
from exactring.files import create_directory, replace_durably, stage_directory, sync_directory
from exactring.object_store import S3Path
from exactring.saved_state.bundle import LEDGER_NAME, SUMMARY_NAME


def check_output_file(path: Path, suffixes: tuple[str, ...], inputs: Iterable[Path] = ()) -> None:
    """Refuse a path whose replacement would destroy an input or alter a bundle."""
    if path.suffix.lower() not in suffixes:
        raise InputError(f"--output {path} must end with {' or '.join(suffixes)}")
    if path.exists() and not path.is_file():
        raise InputError(f"--output {path} exists and is not a regular file")
    _check_outside_bundles(path)
    for input_path in inputs:
        if path.resolve().is_relative_to(input_path.resolve()):
            raise InputError(f"--output {path} is, or is inside, the input {input_path}")


@contextmanager
def write_output_file(path: Path) -> Iterator[BinaryIO]:
    with _report_write_errors(path):
        if isinstance(path, S3Path):
            with tempfile.NamedTemporaryFile(prefix="exactring-") as staged:
                yield cast(BinaryIO, staged.file)
                staged.flush()
                path.upload_file(Path(staged.name))
            return
        create_directory(path.parent)
        with replace_durably(path) as file:
            yield file


@contextmanager
def write_output_directory(directory: Path, last_name: str) -> Iterator[Path]:
    """Yield a temporary directory that becomes directory, which must be absent or empty.

    An object store has no rename, so there the file last_name, which readers need, appears last.
    """
    with _report_write_errors(directory):
        target = directory.resolve()
        if target.exists() and (not target.is_dir() or any(target.iterdir())):
            raise InputError(f"--output {directory} exists and is not an empty directory")
        _check_outside_bundles(target)
        if isinstance(target, S3Path):
            with tempfile.TemporaryDirectory(prefix="exactring-") as name:
                yield Path(name)
                target.upload_directory(Path(name), last_name)
            return
        with stage_directory(target) as staging:
            yield staging
            staging.rename(target)  # fails if target has gained content meanwhile
        sync_directory(target.parent)


def _check_outside_bundles(path: Path) -> None:
    for parent in path.resolve().parents:
        if (parent / SUMMARY_NAME).is_file() and (parent / LEDGER_NAME).is_file():
            raise InputError(
                f"--output {path} is inside the bundle {parent}, which must not change"
            )


@contextmanager
def _report_write_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"cannot write {path}: {error}") from error
