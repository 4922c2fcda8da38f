"""Output files and directories that appear complete or not at all."""

import re
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO, cast

from exactring.datasets.bundle_files import CHECKSUMS_NAME
from exactring.errors import InputError
from exactring.files import create_directory, replace_durably, stage_directory, sync_directory
from exactring.object_store import AccessDeniedError, S3Path
from exactring.saved_state.bundle import LEDGER_NAME, SUMMARY_NAME

# What the upload of a bundle writes before CHECKSUMS_NAME.
_UPLOADED_NAME = re.compile(
    r"(bundle|job|lineage)\.json|(ledger|events)\.jsonl|model\.safetensors|signer\.pem"
    r"|SHA256SUMS\.sig|preprocessing/[^/]+|checkpoints/step-\d+/[^/]+"
)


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
def write_bundle_directory(directory: Path) -> Iterator[Path]:
    """Yield a temporary directory that becomes directory, which must be absent or empty.

    An object store has no rename. There SUMMARY_NAME appears first, and CHECKSUMS_NAME, which
    readers need, last. So an interrupted upload can be told from other content, and is replaced.
    """
    with _report_write_errors(directory):
        target = directory.resolve()
        if _has_other_content(target):
            raise InputError(f"--output {directory} exists and is not an empty directory")
        _check_outside_bundles(target)
        if isinstance(target, S3Path):
            with tempfile.TemporaryDirectory(prefix="exactring-") as name:
                yield Path(name)
                target.delete_leftovers(Path(name), _UPLOADED_NAME)
                target.upload_directory(Path(name), CHECKSUMS_NAME, SUMMARY_NAME)
            return
        with stage_directory(target) as staging:
            yield staging
            staging.rename(target)  # fails if target has gained content meanwhile
        sync_directory(target.parent)


def _has_other_content(target: Path) -> bool:
    if not isinstance(target, S3Path):
        return target.exists() and (not target.is_dir() or any(target.iterdir()))
    names = [path.relative_to(target).as_posix() for path in target.rglob("*") if path.is_file()]
    return bool(names) and not (SUMMARY_NAME in names and all(map(_UPLOADED_NAME.fullmatch, names)))


def _check_outside_bundles(path: Path) -> None:
    for parent in path.resolve().parents:
        try:
            is_bundle = (parent / SUMMARY_NAME).is_file() and (parent / LEDGER_NAME).is_file()
        except AccessDeniedError:  # the policy's prefix ends here
            return
        if is_bundle:
            raise InputError(
                f"--output {path} is inside the bundle {parent}, which must not change"
            )


@contextmanager
def _report_write_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"cannot write {path}: {error}") from error
