"""Output files and directories that appear complete or not at all."""

import fcntl
import os
import re
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from exactring.datasets.bundle_files import CHECKSUMS_NAME, check_outside_bundles
from exactring.datasets.output_directories import (
    INNER_STAGING_NAME,
    list_content,
    lock_directory,
    move_content,
    needs_inner_staging,
)
from exactring.errors import InputError
from exactring.object_store import S3Path, is_directory, is_present, is_regular_file
from exactring.object_store.exclusive_upload import DirectoryUpload, upload_output_file
from exactring.saved_state.bundle import SUMMARY_NAME, Bundle
from exactring.saved_state.bundle_writer import BundleWriter
from exactring.system.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    read_umask,
    replace_durably,
    stage_directory,
    sync_directory,
    sync_file,
    walk_files,
)

_SIGNATURE_RANGE_BYTES = 1 << 20
_MOUNTED_HEADER_BYTES = 4096
# What the upload of a bundle writes before CHECKSUMS_NAME.
_UPLOADED_NAME = re.compile(
    r"(bundle|job|lineage)\.json|(ledger|events)\.jsonl|model\.safetensors|signer\.pem"
    r"|SHA256SUMS\.sig|preprocessing/[^/]+|checkpoints/step-\d+/[^/]+"
)


def check_output_file(
    path: Path,
    suffixes: tuple[str, ...],
    signature: bytes,
    inputs: Iterable[Path] = (),
    is_replaceable: Callable[[Path], bool] | None = None,
) -> None:
    """Refuse a path whose replacement would destroy other content or alter a bundle.

    signature is a regular expression that the command's own files match. A directory is refused
    unless it is_replaceable.
    """
    if path.suffix.lower() not in suffixes:
        raise InputError(f"--output {path} must end with {' or '.join(suffixes)}")
    is_own_directory = is_replaceable and is_directory(path) and is_replaceable(path)
    if is_present(path) and not (is_regular_file(path) or is_own_directory):
        raise InputError(f"--output {path} exists and is not a regular file")
    check_outside_bundles(path.resolve().parent, f"--output {path}")
    for input_path in inputs:
        if path.resolve().is_relative_to(input_path.resolve()):
            raise InputError(f"--output {path} is, or is inside, the input {input_path}")
    check_own_file(path, signature)


def check_own_file(path: Path, signature: bytes) -> None:
    """Refuse a file unless it is empty, or signature matches its start or its end."""
    with report_write_errors(path):
        if not is_regular_file(path):
            return
        with path.open("rb") as file:
            start = file.read(_SIGNATURE_RANGE_BYTES)
            file.seek(max(0, path.stat().st_size - _SIGNATURE_RANGE_BYTES))
            end = file.read()
    is_incomplete = not any(start[:_MOUNTED_HEADER_BYTES])  # a mounted file gets its header last
    if not (is_incomplete or re.search(signature, start) or re.search(signature, end)):
        raise InputError(
            f"--output {path} exists, and this command did not write it; remove it or choose "
            "another name"
        )


@contextmanager
def write_output_file(path: Path, is_exclusive: bool = False) -> Iterator[BinaryIO]:
    """Yield a file that has no name until it is complete, so that a kill leaves none.

    With is_exclusive, an existing path is refused, unless it has the same content.
    """
    directory = None if isinstance(path, S3Path) else path.parent
    with report_write_errors(path):
        if directory is not None:
            create_directory(directory)
        with _open_unnamed_file(directory) as spool:
            yield spool
            sync_file(spool)
            spool.seek(0)
            try:
                if directory is None or not _link_file(spool, path, is_exclusive):
                    _copy_file(spool, path, is_exclusive)
            except FileExistsError:
                spool.seek(0)
                if not (is_regular_file(path) and path.read_bytes() == spool.read()):
                    raise InputError(
                        f"--output {path} exists with other content; remove it or choose another "
                        "name"
                    ) from None


def _copy_file(source: BinaryIO, path: Path, is_exclusive: bool) -> None:
    if isinstance(path, S3Path):
        upload_output_file(path, Path(f"/proc/self/fd/{source.fileno()}"), is_exclusive)
    else:
        with replace_durably(path, is_exclusive, may_be_mounted=True) as file:
            shutil.copyfileobj(source, file)


def _open_unnamed_file(directory: Path | None) -> BinaryIO:
    if directory is not None:
        with suppress(OSError):  # the file system lacks O_TMPFILE
            flags, permissions = os.O_TMPFILE | os.O_RDWR, 0o666 & ~read_umask()
            return open(os.open(directory, flags, permissions), "r+b")
    return tempfile.TemporaryFile(dir=directory)


def _link_file(file: BinaryIO, path: Path, is_exclusive: bool) -> bool:
    """Give an unnamed file the name path. Return False if it cannot be linked there.

    A link replaces no file. A kill before the rename leaves a name that the next call reuses.
    """
    link_path = path.with_name(f".{path.name}.link")
    descriptor = os.open("/proc/self/fd", os.O_RDONLY)  # with it, os.link follows the source
    try:
        link_path.unlink(missing_ok=True)
        try:
            os.link(str(file.fileno()), path, src_dir_fd=descriptor)
        except FileExistsError:
            if is_exclusive:
                return False
            os.link(str(file.fileno()), link_path, src_dir_fd=descriptor)
            link_path.replace(path)
    except OSError:
        with suppress(OSError):
            link_path.unlink()
        return False
    finally:
        os.close(descriptor)
    sync_directory(path.parent)
    return True


def find_written_bundle(directory: Path) -> Bundle | None:
    """Return the bundle in directory, unverified, if its last file has been written."""
    with report_write_errors(directory):
        is_written = all(
            is_regular_file(directory / name) for name in (CHECKSUMS_NAME, SUMMARY_NAME)
        )
    return Bundle(directory) if is_written else None


def check_bundle_directory(directory: Path) -> None:
    with report_write_errors(directory):
        target = directory.resolve()
        if _has_other_content(target):
            raise InputError(f"--output {directory} exists and is not an empty directory")
        for parent in target.parents[:1]:
            check_outside_bundles(parent, f"--output {target}")


@contextmanager
def write_bundle_directory(directory: Path) -> Iterator[BundleWriter]:
    """Yield a writer whose files become directory, which must be absent or empty.

    An object store has no rename. There SUMMARY_NAME appears first, and CHECKSUMS_NAME, which
    readers need, last. So an interrupted upload can be told from other content, and is replaced.
    """
    check_bundle_directory(directory)
    with report_write_errors(directory):
        target = directory.resolve()
        if isinstance(target, S3Path):
            with tempfile.TemporaryDirectory(prefix="exactring-") as name:
                names = SUMMARY_NAME, CHECKSUMS_NAME
                upload = DirectoryUpload(Path(name), target, *names, _UPLOADED_NAME)
                try:
                    yield BundleWriter(Path(name), upload)
                    upload.upload_files()
                finally:
                    upload.abort_streams()
            return
        if needs_inner_staging(target):
            yield from _stage_inside(target)
            return
        with stage_directory(target) as staging, lock_directory(staging):
            _delete_abandoned_staging(target, staging)
            yield BundleWriter(staging)
            staging.rename(target)  # fails if target has gained content meanwhile
        sync_directory(target.parent)


def _delete_abandoned_staging(target: Path, staging: Path) -> None:
    """Delete the staging directories of killed commands.

    A lock may not be visible on another host. Its command then fails, because the rename takes
    the directory from it at once; a deletion in place could reach into its finished bundle.
    """
    pattern = re.compile(rf"\.{re.escape(target.name)}\.[0-9a-f]{{8}}{re.escape(TEMPORARY_SUFFIX)}")
    with suppress(PermissionError):
        for path in filter(lambda x: pattern.fullmatch(x.name), list(target.parent.iterdir())):
            with suppress(OSError), lock_directory(path, fcntl.LOCK_EX | fcntl.LOCK_NB):
                if any(path.iterdir()):  # an empty one may be about to get its lock
                    path.rename(staging / path.name)
                    shutil.rmtree(staging / path.name)


def _stage_inside(target: Path) -> Iterator[BundleWriter]:
    staging = target / INNER_STAGING_NAME
    with lock_directory(target):
        if _has_other_content(target):
            raise InputError(f"--output {target} was written by another command")
        shutil.rmtree(staging, ignore_errors=True)
        create_directory(staging)
        try:
            yield BundleWriter(staging)
        except BaseException:
            shutil.rmtree(staging, ignore_errors=True)
            raise
        move_content(staging, target, CHECKSUMS_NAME)
        staging.rmdir()


def _has_other_content(target: Path) -> bool:
    if not isinstance(target, S3Path):
        if not is_directory(target / INNER_STAGING_NAME):
            return is_present(target) and (not is_directory(target) or bool(list_content(target)))
    elif target.is_nonempty_object():
        return True
    is_local = not isinstance(target, S3Path)
    paths = walk_files(target) if is_local else (x for x in target.rglob("*") if is_regular_file(x))
    names = [path.relative_to(target).as_posix() for path in paths]
    if isinstance(target, S3Path) and names and SUMMARY_NAME not in names:
        return True
    return not all(_UPLOADED_NAME.fullmatch(x) or x.startswith(INNER_STAGING_NAME) for x in names)


@contextmanager
def report_write_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"cannot write {path}: {error}") from error
