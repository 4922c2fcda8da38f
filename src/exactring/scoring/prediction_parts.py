"""The files that the tasks of `predict` write, and their commit (journal/scoring-graph.md).

Tasks write only to a hidden directory, so a late repetition of one cannot change the output.
"""

import re
import secrets
import shutil
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from exactring.engines.engine import Engine
from exactring.engines.shared_files import create_task_directory
from exactring.errors import InputError
from exactring.ingest.dataset_output import apply_directory_mode, is_io_error
from exactring.object_store import S3Path, is_directory, is_regular_file
from exactring.object_store.exclusive_upload import upload_output_file
from exactring.object_store.temporary_objects import (
    discard_directories_or_warn,
    open_temporary_directory,
    upload_temporary_file,
)
from exactring.saved_state.outputs import report_write_errors, write_output_file
from exactring.scoring import prediction_objects
from exactring.scoring.prediction_objects import INCOMPLETE_NAME, build_part_name
from exactring.system.files import (
    create_directory,
    find_file,
    open_output,
    replace_durably,
    sync_directory,
    sync_file,
    write_durably,
)

_OUTPUT_NAME = re.compile(
    rf"part-\d+-[0-9a-f]{{16}}\.parquet|([0-9a-f]{{16}}-)?{re.escape(INCOMPLETE_NAME)}"
)
_OWNER_NAME = "owner"  # in the work directory, so that a resumed command finds its parts


class Part(msgspec.Struct, frozen=True):
    name: str
    row_count: int
    byte_count: int


@contextmanager
def open_directory(engine: Engine, output: Path, work_directory: Path) -> Iterator[Path]:
    """Yield the directory of the parts. They remain only if the command can resume."""
    if not (engine.is_distributed and isinstance(output, S3Path)):
        create_directory(directory := work_directory / "parts")
        engine.set_exchange_directory(directory)
        yield directory
        return
    if find_file(owner_path := work_directory / _OWNER_NAME) is None:
        write_durably(owner_path, secrets.token_bytes(8))
    root = _get_staging_prefix(output)
    open_temporary_directory(directory := root / owner_path.read_bytes().hex())
    engine.set_exchange_directory(directory)
    try:
        yield directory
    except Exception as error:
        if not is_io_error(error):
            discard_directories_or_warn(directory)
        raise
    # The commit of a directory has discarded those of the other commands.
    discard_directories_or_warn(root if output.suffix.lower() == ".csv" else directory)


def write_part(path: Path, write_rows: Callable[[BinaryIO], int]) -> bytes:
    """write_rows returns its row count. Returns the encoded Part."""
    if isinstance(path, S3Path):
        with create_task_directory() as directory:
            with open_output(directory / path.name, "xb") as file:
                counts = write_rows(file), file.tell()
            upload_temporary_file(path, directory / path.name)
    else:
        with replace_durably(path) as file:
            counts = write_rows(file), file.tell()
    return msgspec.json.encode(Part(path.name, *counts))


def decode_part(content: bytes) -> Part:
    return msgspec.json.decode(content, type=Part)


def list_part_sizes(directory: Path) -> dict[str, int]:
    paths = (path for path in directory.iterdir() if not path.name.startswith("."))
    return {path.name: path.stat().st_size for path in paths}


def has_only_parts(directory: Path) -> bool:
    return all(_OUTPUT_NAME.fullmatch(path.name) for path in directory.iterdir())


def commit_parts(parts: Sequence[Part], directory: Path, output: Path, empty_part: bytes) -> None:
    """Replace output by a directory with parts, which are in directory, in the order of names.

    empty_part is a file of the same columns without rows.
    """
    _check_parts(output)
    if isinstance(output, S3Path):
        assert isinstance(directory, S3Path)
        sizes = {part.name: part.byte_count for part in parts}
        prediction_objects.commit_objects(directory, sizes, output, empty_part)
        return
    names = {build_part_name(i, len(parts), part.name): part for i, part in enumerate(parts)}
    staging, replaced = directory.with_name("output"), directory.with_name("replaced")
    for path in staging, replaced:
        shutil.rmtree(path, ignore_errors=True)
        create_directory(path)
    for name, part in names.items():
        (directory / part.name).rename(staging / name)
    apply_directory_mode(staging)
    sync_directory(staging)
    with suppress(FileNotFoundError):
        output.rename(replaced / output.name)
    staging.rename(output)
    sync_directory(output.parent)


@contextmanager
def write_single_file(output: Path) -> Iterator[BinaryIO]:
    """Like write_output_file, but it also replaces a directory of parts.

    In an object store the file becomes that directory's only part: no store swaps a prefix for an
    object in one step, and some cannot have both.
    """
    if isinstance(output, S3Path):
        with report_write_errors(output), tempfile.TemporaryFile(prefix="exactring-") as spool:
            yield spool
            spool.flush()
            _upload_single_file(Path(f"/proc/self/fd/{spool.fileno()}"), output)
        return
    replaced, is_moved = output.with_name(f".{output.name}.replaced"), False
    try:
        with write_output_file(output) as file:
            yield file
            if _check_parts(output):
                sync_file(file)
                shutil.rmtree(replaced, ignore_errors=True)
                is_moved = bool(output.rename(replaced))
    except BaseException:
        if is_moved:
            with suppress(OSError):  # output exists
                replaced.rename(output)
        raise
    if find_file(replaced):
        shutil.rmtree(replaced, ignore_errors=True)
        sync_directory(output.parent)


def _upload_single_file(source: Path, output: S3Path) -> None:
    def has_parts() -> bool:
        """Also beside an object of that name."""
        return any(is_regular_file(path) for path in output.iterdir()) and has_only_parts(output)

    if not (_check_parts(output) or has_parts()):
        upload_output_file(output, source, is_exclusive=False)
        if not has_parts():  # of a command that has committed meanwhile
            return
    name = secrets.token_hex(8)
    open_temporary_directory(directory := _get_staging_prefix(output) / name)
    try:
        upload_temporary_file(directory / name, source)
        prediction_objects.commit_objects(directory, {name: source.stat().st_size}, output, b"")
    finally:
        discard_directories_or_warn(directory)


def _get_staging_prefix(output: S3Path) -> S3Path:
    return output.with_name(f".{output.name}.partial")


def _check_parts(output: Path) -> bool:
    """Return whether output is a directory. Raises InputError unless it has only parts."""
    if (has_children := is_directory(output)) and not has_only_parts(output):
        raise InputError(f"--output {output} has gained other files")
    return has_children
