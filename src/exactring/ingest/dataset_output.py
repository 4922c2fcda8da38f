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
from exactring.datasets.package import encode_update_checksums
from exactring.datasets.parts import PART_NAME_PATTERN, PARTS_NAME, list_part_names
from exactring.datasets.regular_files import DATASET_CHECKSUMS_NAME
from exactring.engines.engine import ClusterError
from exactring.engines.task_objects import use_secret
from exactring.errors import InputError
from exactring.ingest.part_owners import PartOwner, assign_part_owner, delete_uncommitted_parts
from exactring.object_store import (
    AccessDeniedError,
    S3Path,
    is_directory,
    is_present,
    is_regular_file,
    is_symbolic_link,
)
from exactring.object_store.client import open_client
from exactring.object_store.exclusive_upload import DirectoryUpload
from exactring.object_store.temporary_objects import (
    discard_directories_or_warn,
    is_deletion_allowed,
    list_temporary_objects,
    open_temporary_directory,
)
from exactring.object_store.transient_errors import is_failed_read
from exactring.system.files import create_directory, find_file, sync_directory, write_durably
from exactring.system.locks import DirectoryLock

STAGED_DATASET_NAME = "dataset"
CHECKPOINT_NAME = "checkpoint"  # in the staging directory, once it has work to resume
_TASKS_NAME = ".exactring-tasks"  # in an output in an object store, until it is complete
_MAX_DELETION_ATTEMPT_COUNT = 10
TaskUpload = Callable[[DirectoryUpload], Set[str]]  # returns the names of its files
_DATASET_FILE_NAME = re.compile(
    r"(records|index)\.bin|(vocabulary|keys)-\d+\.txt|keys-\d+\.index"
    r"|(notation|schema|lineage|distributions|exclusions|parts|checksums)\.json"
    r"|(excluded|exclusions)-[0-9a-f]{64}\.(bin|zlib)"
)
_PART_NAME = re.compile(PART_NAME_PATTERN)
# The files of a package name these by their content, so they are deleted after its replacement.
_TABLE_NAME = re.compile(r"exclusions-[0-9a-f]{64}\.(bin|zlib)")
_FIXED_NAME = re.compile(rf"(?!{_TABLE_NAME.pattern})(?:{_DATASET_FILE_NAME.pattern})")


@contextmanager
def stage_dataset(output: Path, task_uploads: Sequence[TaskUpload] = ()) -> Iterator[Path]:
    """Yield a local directory, whose STAGED_DATASET_NAME becomes output without an exception.

    The directory may have the files of an interrupted command.
    If output holds the same dataset, its files, which may be damaged, are replaced; readers see
    the earlier package until the new one is complete. Each of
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
                        _delete_task_objects(output.resolve(), owner.name_prefix)
                    raise
                _delete_task_objects(output.resolve())  # also of abandoned commands
            else:
                yield root
                _move_dataset(root / STAGED_DATASET_NAME, output)
    except OSError as error:
        raise InputError(f"cannot write --output {output}: {error}") from error


def get_part_directory(output: Path, staging_root: Path) -> Path:
    """Return where tasks store parts. For an object store that is output itself."""
    return output.resolve() if isinstance(output, S3Path) else staging_root / STAGED_DATASET_NAME


@contextmanager
def open_task_directory(output: S3Path, owner: PartOwner) -> Iterator[S3Path]:
    """Yield where the tasks of a distributed engine exchange their files. stage_dataset deletes it.

    If the policy denies deletions, emptied objects remain, so it is then beside output if it can.
    """
    roots = _list_task_roots(output.resolve())
    directory = roots[0 if is_deletion_allowed(roots[0]) else -1] / owner.name_prefix
    try:
        list_temporary_objects(directory.parent)
        open_temporary_directory(directory)
    except AccessDeniedError:
        open_temporary_directory(directory := roots[0] / owner.name_prefix)
    with use_secret(directory, owner.secret):
        yield directory


def _list_task_roots(target: S3Path) -> list[S3Path]:
    siblings = [parent / f".{target.name}{_TASKS_NAME}" for parent in target.parents[:1]]
    return [target / _TASKS_NAME, *siblings]


def _delete_task_objects(target: S3Path, name_prefix: str = "") -> None:
    """Without name_prefix, delete those of all commands."""
    for directory in (root / name_prefix for root in _list_task_roots(target)):
        discard_directories_or_warn(directory)


def is_io_error(error: BaseException) -> bool:
    """Return whether error is no fault of the rows or options, so that a retry may succeed."""
    return any(
        isinstance(item, ClusterError | TimeoutError) or is_failed_read(item)
        for item in (error, error.__cause__)
        if item is not None
    )


def check_dataset_output(output: Path) -> None:
    target = output.resolve()
    check_outside_bundles(target, f"--output {output}")
    try:
        if not is_regular_file(target / MANIFEST_NAME) and _has_other_content(target):
            raise InputError(f"--output {output} exists and is not a dataset")
    except OSError as error:
        raise InputError(f"cannot write --output {output}: {error}") from error


def _move_dataset(staging: Path, output: Path) -> None:
    target = output.resolve()
    _delete_other_files(staging, _PART_NAME, list_part_names(staging))
    apply_directory_mode(staging)
    if _check_existing_dataset(output, staging) or staging.parent.parent == target:
        names = {path.name for path in staging.iterdir()}
        if content := encode_update_checksums(target, staging):
            write_durably(target / DATASET_CHECKSUMS_NAME, content)
        for name in sorted(names - {DATASET_CHECKSUMS_NAME, MANIFEST_NAME}):
            (staging / name).replace(target / name)
        sync_directory(target)
        _delete_other_files(target, _FIXED_NAME, names)  # such as a withdrawn exclusion's
        sync_directory(target)
        move_content(staging, target, MANIFEST_NAME)
        for pattern in _PART_NAME, _TABLE_NAME:
            _delete_other_files(target, pattern, names)
        sync_directory(target)
    else:
        staging.rename(target)
        sync_directory(target)
        sync_directory(target.parent)


def apply_directory_mode(directory: Path) -> None:
    """Give the files that Dask workers wrote with their umask the mode of this command's files."""
    mode = directory.stat().st_mode & 0o666
    for path in directory.iterdir():
        if path.stat().st_mode & 0o666 != mode:
            with suppress(PermissionError):  # another user's worker decides for its files
                path.chmod(mode)


def _delete_other_files(directory: Path, pattern: re.Pattern[str], kept_names: Set[str]) -> None:
    for path in list(directory.iterdir()):
        if pattern.fullmatch(path.name) and path.name not in kept_names:
            path.unlink()


def _upload_dataset(
    staging: Path, output: S3Path, owner: PartOwner, task_uploads: Sequence[TaskUpload]
) -> None:
    target = output.resolve()
    _check_existing_dataset(output, staging)
    upload = DirectoryUpload(
        staging, target, INDEX_NAME, MANIFEST_NAME, _FIXED_NAME, DATASET_CHECKSUMS_NAME
    )
    upload.claim_target()
    if content := encode_update_checksums(target, staging):
        upload.upload_content(DATASET_CHECKSUMS_NAME, content)
    if find_file(staging / PARTS_NAME) and owner.has_later_commit(target):
        write_durably(staging / PARTS_NAME, (target / PARTS_NAME).read_bytes())
    part_names = list_part_names(staging)
    _delete_other_files(staging, _PART_NAME, part_names)
    # Listed before the commit, so that they include no part of a command that starts after it.
    unused_names = upload.list_objects(re.compile(f"{PART_NAME_PATTERN}|{_TABLE_NAME.pattern}"))
    unused_names -= {*part_names, *os.listdir(staging)}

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
    if is_symbolic_link(root) or root.stat().st_uid != os.getuid():
        raise InputError(f"{root} is a link or another user's directory; delete it")
    with closing(DirectoryLock(root)):
        try:
            yield root
        except BaseException as error:
            is_resumable = is_io_error(error) or not isinstance(error, Exception)
            if not (is_resumable and is_present(root / CHECKPOINT_NAME)):
                _delete_work_directory(root)
            raise
        _delete_work_directory(root)


def _delete_work_directory(root: Path) -> None:
    """It has raw values. A late task may add a file meanwhile, and a power loss restore all."""
    with suppress(OSError):  # the command's outcome stands, and the next one deletes root
        for _ in range(_MAX_DELETION_ATTEMPT_COUNT):
            shutil.rmtree(root, ignore_errors=True)
            if find_file(root) is None:
                break
        sync_directory(root.parent)


def _has_other_content(target: Path) -> bool:
    """An interrupted upload leaves files of a dataset without its manifest."""
    if not is_directory(target):
        return (
            target.is_nonempty_object() if isinstance(target, S3Path) else bool(find_file(target))
        )
    paths = list(target.iterdir()) if isinstance(target, S3Path) else list_content(target)
    if isinstance(target, S3Path) or is_directory(target / INNER_STAGING_NAME):
        names = (path.name for path in paths if not _PART_NAME.fullmatch(path.name))
        return not all(map(_DATASET_FILE_NAME.fullmatch, {*names} - {_TASKS_NAME}))
    return bool(paths)


def _check_existing_dataset(output: Path, staging: Path) -> bool:
    """Return whether output holds a dataset. Raises InputError unless it is that of staging."""
    if not is_regular_file(output / MANIFEST_NAME):
        return False
    if (output / MANIFEST_NAME).read_bytes() != (staging / MANIFEST_NAME).read_bytes():
        raise InputError(
            f"--output {output} already holds another dataset, which a run may need; "
            "choose another path, or delete it"
        )
    return True
