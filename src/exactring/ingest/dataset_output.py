"""Making a dataset appear complete or not at all, without overwriting anything else."""

import hashlib
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator, Sequence, Set
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from exactring.datasets.bundle_files import check_outside_bundles
from exactring.datasets.manifest import INDEX_NAME, MANIFEST_NAME
from exactring.datasets.output_directories import (
    INNER_STAGING_NAME,
    list_content,
    move_content,
    needs_inner_staging,
)
from exactring.datasets.parts import PART_NAME_PATTERN, PARTS_NAME, list_part_names
from exactring.engines.engine import ClusterError
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError
from exactring.ingest.part_owners import PartOwner, assign_part_owner, delete_uncommitted_parts
from exactring.object_store import S3Path, StoreUnavailableError
from exactring.object_store.client import open_client
from exactring.object_store.exclusive_upload import DirectoryUpload
from exactring.system.files import create_directory, sync_directory, write_durably
from exactring.system.locks import DirectoryLock

STAGED_DATASET_NAME = "dataset"
CHECKPOINT_NAME = "checkpoint"  # in the staging directory, once it has work to resume
_TASKS_NAME = ".exactring-tasks"  # in an output in an object store, until it is complete
_DELETION_THREAD_COUNT = 8
_IO_ERRORS = OSError, StoreUnavailableError, ClusterError
TaskUpload = Callable[[DirectoryUpload], Set[str]]  # returns the names of its files
_DATASET_FILE_NAME = re.compile(
    r"(records|index)\.bin|(vocabulary|keys)-\d+\.txt|keys-\d+\.index"
    r"|(notation|schema|lineage|distributions|exclusions|parts|checksums)\.json"
    r"|(excluded|exclusions)-[0-9a-f]{64}\.(bin|zlib)"
)
_PART_NAME = re.compile(PART_NAME_PATTERN)


@contextmanager
def stage_dataset(output: Path, task_uploads: Sequence[TaskUpload] = ()) -> Iterator[Path]:
    """Yield a local directory, whose STAGED_DATASET_NAME becomes output without an exception.

    The directory may have the files of an interrupted command.
    If output holds the same dataset, its files, which may be damaged, are replaced. Each of
    task_uploads, which the caller may extend meanwhile, adds files to an object store.
    """
    target = output.resolve()
    try:
        check_dataset_output(output)
        with lock_work_directory(get_staging_root(target)) as root:
            if isinstance(output, S3Path):
                owner = assign_part_owner(root, output.resolve())
                try:
                    yield root
                    _upload_dataset(root / STAGED_DATASET_NAME, output, owner, task_uploads)
                except Exception as error:
                    if not is_io_error(error):  # else a delayed request may still commit them
                        delete_uncommitted_parts(owner, output.resolve())
                        _delete_task_objects(get_task_directory(output, owner))
                    raise
                _delete_task_objects(output.resolve() / _TASKS_NAME)  # also of abandoned commands
            else:
                yield root
                _move_dataset(root / STAGED_DATASET_NAME, output)
    except OSError as error:
        raise InputError(f"cannot write --output {output}: {error}") from error


def get_part_directory(output: Path, staging_root: Path) -> Path:
    """Return where tasks store parts. For an object store that is output itself."""
    return output.resolve() if isinstance(output, S3Path) else staging_root / STAGED_DATASET_NAME


def get_task_directory(output: S3Path, owner: PartOwner) -> S3Path:
    """Return where the tasks of a distributed engine exchange their files."""
    return output.resolve() / _TASKS_NAME / owner.name_prefix


def _delete_task_objects(directory: S3Path) -> None:
    """Ignores errors of the store: the next commit deletes the remaining objects."""
    with suppress(InputError, *_IO_ERRORS), OrderedPool(_DELETION_THREAD_COUNT) as pool:
        list(pool.map_items(S3Path.unlink, filter(S3Path.is_file, directory.rglob("*"))))


def is_io_error(error: BaseException) -> bool:
    """Return whether error is no fault of the rows or options, so that a retry may succeed."""
    return isinstance(error, _IO_ERRORS) or isinstance(error.__cause__, _IO_ERRORS)


def check_dataset_output(output: Path) -> None:
    target = output.resolve()
    check_outside_bundles(target, f"--output {output}")
    try:
        if not (target / MANIFEST_NAME).is_file() and _has_other_content(target):
            raise InputError(f"--output {output} exists and is not a dataset")
    except OSError as error:
        raise InputError(f"cannot write --output {output}: {error}") from error


def _move_dataset(staging: Path, output: Path) -> None:
    target = output.resolve()
    _delete_other_files(staging, _PART_NAME, list_part_names(staging))
    if _check_existing_dataset(output, staging) or staging.parent.parent == target:
        names = {path.name for path in staging.iterdir()}
        _delete_other_files(target, _DATASET_FILE_NAME, names)  # such as a withdrawn exclusion's
        move_content(staging, target, MANIFEST_NAME)
        _delete_other_files(target, _PART_NAME, names)
    else:
        staging.rename(target)
        sync_directory(target)
        sync_directory(target.parent)


def _delete_other_files(directory: Path, pattern: re.Pattern[str], kept_names: Set[str]) -> None:
    for path in list(directory.iterdir()):
        if pattern.fullmatch(path.name) and path.name not in kept_names:
            path.unlink()


def _upload_dataset(
    staging: Path, output: S3Path, owner: PartOwner, task_uploads: Sequence[TaskUpload]
) -> None:
    target = output.resolve()
    _check_existing_dataset(output, staging)
    upload = DirectoryUpload(staging, target, INDEX_NAME, MANIFEST_NAME, _DATASET_FILE_NAME)
    upload.claim_target()
    if (staging / PARTS_NAME).exists() and owner.has_later_commit(target):
        write_durably(staging / PARTS_NAME, (target / PARTS_NAME).read_bytes())
    part_names = list_part_names(staging)
    _delete_other_files(staging, _PART_NAME, part_names)
    # Listed before the commit, so that they include no part of a command that starts after it.
    unused_names = upload.list_objects(_PART_NAME) - part_names

    def run_tasks() -> set[str]:
        return {name for call in task_uploads for name in call(upload)}

    upload.upload_files(part_names, run_tasks if task_uploads else None)
    upload.delete_objects(unused_names)


def get_staging_root(target: Path) -> Path:
    """Return the local directory in which every command stages target."""
    if isinstance(target, S3Path):
        with open_client(str(target)) as client:  # another server may have the same bucket
            return get_temporary_root(f"{client.meta.endpoint_url} {target}")
    if needs_inner_staging(target):
        return target / INNER_STAGING_NAME
    return target.with_name(f".{target.name}.partial")


def get_temporary_root(identity: str) -> Path:
    digest = hashlib.sha256(f"{os.getuid()} {identity}".encode()).hexdigest()
    return Path(tempfile.gettempdir(), f"exactring-{digest[:16]}.partial")


@contextmanager
def lock_work_directory(root: Path) -> Iterator[Path]:
    """root outlives an interruption or an I/O error if it has a checkpoint, but nothing else."""
    create_directory(root)
    if root.is_symlink() or root.stat().st_uid != os.getuid():
        raise InputError(f"{root} is a link or another user's directory; delete it")
    with closing(DirectoryLock(root)):
        try:
            yield root
        except BaseException as error:
            is_resumable = is_io_error(error) or not isinstance(error, Exception)
            if not (is_resumable and (root / CHECKPOINT_NAME).exists()):
                shutil.rmtree(root, ignore_errors=True)
            raise
        shutil.rmtree(root, ignore_errors=True)


def _has_other_content(target: Path) -> bool:
    """An interrupted upload leaves files of a dataset without its manifest."""
    if not target.is_dir():
        return target.is_nonempty_object() if isinstance(target, S3Path) else target.exists()
    paths = list(target.iterdir()) if isinstance(target, S3Path) else list_content(target)
    if isinstance(target, S3Path) or (target / INNER_STAGING_NAME).is_dir():
        names = (path.name for path in paths if not _PART_NAME.fullmatch(path.name))
        return not all(map(_DATASET_FILE_NAME.fullmatch, {*names} - {_TASKS_NAME}))
    return bool(paths)


def _check_existing_dataset(output: Path, staging: Path) -> bool:
    """Return whether output holds a dataset. Raises InputError unless it is that of staging."""
    if not (output / MANIFEST_NAME).is_file():
        return False
    if (output / MANIFEST_NAME).read_bytes() != (staging / MANIFEST_NAME).read_bytes():
        raise InputError(
            f"--output {output} already holds another dataset, which a run may need; "
            "choose another path, or delete it"
        )
    return True
