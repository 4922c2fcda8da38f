"""The files that the tasks of `predict` write, and their commit (journal/scoring-graph.md).

Tasks write only to a hidden directory, so a late repetition of one cannot change the output.
"""

import re
import shutil
from collections.abc import Callable, Iterator, Sequence, Set
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from exactring.engines.engine import Engine
from exactring.engines.parallel import OrderedPool
from exactring.engines.shared_files import create_task_directory
from exactring.errors import ExactringError, InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.object_store import S3Path
from exactring.object_store.exclusive_upload import upload_checked_file
from exactring.object_store.operations import copy_object
from exactring.system.files import (
    create_directory,
    open_output,
    replace_durably,
    sync_directory,
)

# It is no Parquet file, so that every reader refuses a directory whose commit has not ended.
INCOMPLETE_NAME = "incomplete.parquet"
_OUTPUT_NAME = re.compile(rf"part-\d+-[0-9a-f]{{16}}\.parquet|{re.escape(INCOMPLETE_NAME)}")
_BATCH_SIZE = 8  # requests of one task
_DELETION_THREAD_COUNT = 16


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
    engine.set_exchange_directory(directory := output.with_name(f".{output.name}.partial"))
    try:
        yield directory
    except Exception as error:
        if not is_io_error(error):
            with suppress(ExactringError):
                delete_objects(directory)
        raise
    with suppress(ExactringError):  # the next commit deletes the remaining objects
        delete_objects(directory)


def write_part(path: Path, write_rows: Callable[[BinaryIO], int]) -> bytes:
    """write_rows returns its row count. Returns the encoded Part."""
    if isinstance(path, S3Path):
        with create_task_directory() as directory:
            with open_output(directory / path.name, "xb") as file:
                counts = write_rows(file), file.tell()
            upload_checked_file(path, directory / path.name)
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


def commit_parts(engine: Engine, parts: Sequence[Part], directory: Path, output: Path) -> None:
    """Replace output by a directory with parts, which are in directory, in the order of names."""
    width = max(5, len(str(len(parts))))
    names = {f"part-{i:0{width}d}-{part.name[:16]}.parquet": part for i, part in enumerate(parts)}
    if output.is_dir() and not has_only_parts(output):
        raise InputError(f"--output {output} has gained other files")
    if isinstance(output, S3Path):
        _commit_objects(engine, names, directory, output)
        return
    staging, replaced = directory.with_name("output"), directory.with_name("replaced")
    for path in staging, replaced:
        shutil.rmtree(path, ignore_errors=True)
        create_directory(path)
    for name, part in names.items():
        (directory / part.name).rename(staging / name)
    sync_directory(staging)
    with suppress(FileNotFoundError):
        output.rename(replaced / output.name)
    staging.rename(output)
    sync_directory(output.parent)


def _commit_objects(
    engine: Engine, parts: dict[str, Part], directory: Path, output: S3Path
) -> None:
    (output / INCOMPLETE_NAME).write_bytes(b"`exactring predict` has not finished; run it again\n")
    if output.is_nonempty_object():
        output.unlink()
    # The sources go first, so that no late copy of an earlier command adds a part.
    delete_objects(directory, {part.name for part in parts.values()})
    delete_objects(output, {*parts, INCOMPLETE_NAME})
    pairs = [(directory / part.name, output / name) for name, part in parts.items()]
    starts = range(0, len(pairs), _BATCH_SIZE)
    list(engine.map_tasks(_copy_objects, [(pairs[x : x + _BATCH_SIZE],) for x in starts]))
    sizes = list_part_sizes(output)
    sizes.pop(INCOMPLETE_NAME, None)
    if sizes != {name: part.byte_count for name, part in parts.items()}:
        raise InputError(f"--output {output} was written by another command")
    (output / INCOMPLETE_NAME).unlink()


def _copy_objects(pairs: Sequence[tuple[S3Path, S3Path]]) -> None:
    for source, target in pairs:
        copy_object(source.object_name, target.object_name)


def delete_objects(directory: Path, kept_names: Set[str] = frozenset()) -> None:
    """The client deletes, because a late task could delete what a later command needs."""
    paths = [x for x in directory.iterdir() if isinstance(x, S3Path) and x.name not in kept_names]
    with OrderedPool(_DELETION_THREAD_COUNT) as pool:
        list(pool.map_items(S3Path.unlink, paths))
