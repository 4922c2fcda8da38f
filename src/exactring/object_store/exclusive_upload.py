"""Uploads of which only one can succeed, although commands on several hosts write one prefix.

Each object names its writer in its metadata. The writer of the first object owns the prefix, and a
later command takes it over, so that a killed one blocks nobody. Every upload reads the object's
ETag, then confirms the ownership, and is conditional on that ETag. So a delayed upload of a former
owner replaces nothing (journal/bugs/new-two-writers-of-one-prefix.md). A leftover that already has
the new bytes gets another ETag, since a former owner's request may name its present one.
"""

import contextlib
import re
import tempfile
import uuid
from collections.abc import Callable, Iterable, Set
from pathlib import Path

from exactring.errors import InputError
from exactring.object_store import operations
from exactring.object_store.client import (
    MAX_ATTEMPT_COUNT,
    PreconditionError,
    RequestRefusedError,
    StoreUnavailableError,
    UnsupportedRequestError,
)
from exactring.object_store.paths import S3Path
from exactring.object_store.streamed_upload import StreamedUpload
from exactring.system.background import ThreadExecutor
from exactring.system.files import walk_files

_READ_BYTES = 16 << 20


def upload_output_file(path: S3Path, source: Path, is_exclusive: bool) -> None:
    """With is_exclusive, raises FileExistsError instead of replacing another writer's object."""
    writer = uuid.uuid4().hex

    def check_absence() -> None:
        if is_exclusive and path.is_file() and path.stat().writer != writer:
            raise FileExistsError("the object exists")

    _upload_conditionally(path, source, writer, check_absence)


def upload_immutable_file(path: S3Path, source: Path) -> None:
    """Upload to a name that identifies the content. An intact object is never replaced."""

    def check_absence() -> None:
        if (version := operations.read_version(path.object_name)) and _has_content(version, source):
            raise FileExistsError("the object exists")

    with contextlib.suppress(FileExistsError):
        _upload_conditionally(path, source, uuid.uuid4().hex, check_absence)


def upload_checked_file(path: S3Path, source: Path) -> None:
    """Upload to a name for which the content of any writer will do."""
    for _ in range(MAX_ATTEMPT_COUNT):
        operations.upload_file(path.object_name, source)
        if (version := operations.read_version(path.object_name)) and _has_content(version, source):
            return
    raise StoreUnavailableError(f"{path} differs from its source after {MAX_ATTEMPT_COUNT} uploads")


class DirectoryUpload:
    """Uploads the files below source to target.

    The small file first_name goes first, and last_name, which marks target complete, goes last.
    Other objects whose relative path matches leftover_pattern are deleted. checksums_name, if
    source has it, goes after that deletion.
    """

    def __init__(
        self,
        source: Path,
        target: S3Path,
        first_name: str,
        last_name: str,
        leftover_pattern: re.Pattern[str],
        checksums_name: str = "",
    ) -> None:
        self._source, self._target, self._pattern = source, target, leftover_pattern
        self._first_name, self._last_name, self._writer = first_name, last_name, uuid.uuid4().hex
        self._checksums_name, self._is_claimed = checksums_name, False
        self._has_leftovers = False  # whether target was incomplete at the claim
        self._streams: dict[str, StreamedUpload] = {}

    def start_stream(self, name: str) -> StreamedUpload:
        """Return the upload of a file that is not below source. upload_files completes it."""
        self._streams[name] = StreamedUpload((self._target / name).object_name, self._writer)
        return self._streams[name]

    def abort_streams(self, names: Iterable[str] | None = None) -> None:
        """Abort the incomplete uploads of names, or by default all of them."""
        for name in list(self._streams) if names is None else names:
            if stream := self._streams.pop(name, None):
                stream.abort_upload()

    def upload_files(
        self, stored_names: Set[str] = frozenset(), run_tasks: Callable[[], Set[str]] | None = None
    ) -> None:
        """Raises InputError if another command writes target, or has completed other content.

        Each of stored_names must be in target already, unless it is below source. run_tasks is
        called during the uploads, and returns the names of upload_task_file.
        """
        paths = walk_files(self._source)
        names = {path.relative_to(self._source).as_posix() for path in paths} | {*self._streams}
        if not self._is_claimed:
            self.claim_target()

        def upload_own_files() -> None:
            self._check_stored_objects(stored_names - names)
            for name in sorted(names - {self._first_name, self._last_name, self._checksums_name}):
                self._upload_file(name, self._check_ownership)
                self._confirm_uploads({name})

        if run_tasks is None:
            upload_own_files()
        else:
            with ThreadExecutor(1, "upload") as executor:
                future = executor.submit(upload_own_files)
                self._confirm_uploads(task_names := run_tasks())
                future.result()
            names |= task_names
        self.delete_objects(self.list_objects(self._pattern) - names)
        for name in names & {self._checksums_name}:
            self._upload_file(name, self._check_ownership)
            self._confirm_uploads({name})
        self._upload_file(self._last_name, self._check_ownership)
        for name in names:  # a store may ignore the conditions
            self._check_ownership(name)
        self._check_stored_objects(stored_names)

    def upload_task_file(self, source: Path) -> None:
        """Upload a file of another machine, after claim_target. A repetition replaces nothing."""
        path = self._target / source.name

        def check_state() -> None:
            self._check_ownership()
            version = operations.read_version(path.object_name)
            if version and version.writer in (self._writer, "") and _has_content(version, source):
                raise FileExistsError("the object exists")

        with contextlib.suppress(FileExistsError):
            _upload_conditionally(path, source, self._writer, check_state, self._has_leftovers)

    def upload_content(self, name: str, content: bytes) -> None:
        """Replace one object, after claim_target."""
        self._upload_content(self._target / name, content, self._writer)

    def _upload_content(self, path: S3Path, content: bytes, writer: str) -> None:
        with tempfile.NamedTemporaryFile(prefix="exactring-") as file:
            file.write(content)
            file.flush()
            _upload_conditionally(path, Path(file.name), writer, self._check_ownership)

    def _confirm_uploads(self, names: Set[str]) -> None:
        try:
            self._check_ownership()
        except InputError:
            # The new owner replaces each object that it needs before it completes target.
            for name in names:
                if self._has_other_result() and self._read_writer(name) == self._writer:
                    (self._target / name).unlink()
            raise

    def list_objects(self, pattern: re.Pattern[str]) -> set[str]:
        paths = (path for path in self._target.rglob("*") if path.is_file())
        return set(
            filter(pattern.fullmatch, (x.relative_to(self._target).as_posix() for x in paths))
        )

    def delete_objects(self, names: Set[str]) -> None:
        for name in sorted(names):
            version = operations.read_version((self._target / name).object_name)
            self._check_ownership()
            if version:
                _delete_conditionally(version)

    def _check_stored_objects(self, names: Set[str]) -> None:
        """A former owner deletes the objects that it does not need."""
        if names and not names <= {path.name for path in self._target.iterdir()}:
            raise self._build_conflict_error()

    def claim_target(self) -> None:
        """Become the owner. Raises InputError if target has other complete content."""
        path, previous_content, previous_writer = self._target / self._first_name, b"", ""

        def read_previous_claim() -> None:
            nonlocal previous_content, previous_writer
            if version := operations.read_version(path.object_name):
                previous_content, previous_writer = path.read_bytes(), version.writer
            if self._has_other_result():
                raise self._build_conflict_error()

        self._upload_file(self._first_name, read_previous_claim)
        if self._has_other_result():  # the previous owner finished during that request
            self._upload_content(path, previous_content, previous_writer)
            raise self._build_conflict_error()
        self._is_claimed = True
        self._has_leftovers = bool(previous_writer) and self._read_writer(self._last_name) is None

    def _has_other_result(self) -> bool:
        path, own_path = self._target / self._last_name, self._source / self._last_name
        return path.is_file() and path.read_bytes() != own_path.read_bytes()

    def _upload_file(self, name: str, check_state: Callable[[], None]) -> None:
        source = self._streams.get(name, self._source / name)
        _upload_conditionally(
            self._target / name, source, self._writer, check_state, self._has_leftovers
        )
        self._streams.pop(name, None)

    def _read_writer(self, name: str) -> str | None:
        version = operations.read_version((self._target / name).object_name)
        return None if version is None else version.writer

    def _check_ownership(self, name: str | None = None) -> None:
        """The writer is empty in a store that keeps no metadata."""
        if self._read_writer(name or self._first_name) not in (self._writer, ""):
            raise self._build_conflict_error()

    def _build_conflict_error(self) -> InputError:
        return InputError(f"--output {self._target} was written by another command")


def _upload_conditionally(
    path: S3Path,
    source: Path | StreamedUpload,
    writer: str,
    check_state: Callable[[], None],
    changes_etag: bool = False,
) -> None:
    """Replace only a version of path that existed before check_state returned, and check it.

    Some stores accept an upload whose body does not have the signed hash.
    """
    name = path.object_name
    version, is_conditional = operations.read_version(name), True
    for _ in range(MAX_ATTEMPT_COUNT):
        check_state()
        conditions = {"IfMatch": f'"{version.etag}"'} if version else {"IfNoneMatch": "*"}
        is_conditional &= version is None or bool(version.etag)
        try:
            if isinstance(source, StreamedUpload):
                source.complete_upload(conditions if is_conditional else None)
            else:
                is_leftover = changes_etag and version is not None and version.writer != writer
                is_equal = (
                    is_leftover and version and version.etag == operations.compute_etag(source)
                )
                operations.upload_file(
                    name, source, writer, conditions if is_conditional else None, bool(is_equal)
                )
            version = operations.read_version(name)
        except (PreconditionError, UnsupportedRequestError):
            if not is_conditional:
                raise
            previous, version = version, operations.read_version(name)
            is_conditional = version != previous  # else the store cannot evaluate the condition
            # With this writer, the client has repeated a request whose response was lost.
            if version is None or version.writer != writer:
                continue
        if isinstance(source, StreamedUpload):
            if version and version.writer in (writer, "") and source.has_content(version):
                return
        elif version is not None and _has_content(version, source):
            return
    raise StoreUnavailableError(f"{path} differs from its source after {MAX_ATTEMPT_COUNT} uploads")


def _delete_conditionally(version: operations.ObjectVersion) -> None:
    """Delete version, but no later one, if the store can evaluate the condition."""
    try:
        operations.delete_object(
            version.name, {"IfMatch": f'"{version.etag}"'} if version.etag else None
        )
    except (PreconditionError, RequestRefusedError, UnsupportedRequestError):  # or it is gone
        if operations.read_version(version.name) == version:
            operations.delete_object(version.name)


def _has_content(version: operations.ObjectVersion, source: Path) -> bool:
    """The object is read back only if its ETag is not its MD5, as under a KMS key."""
    if version.st_size != source.stat().st_size:
        return False
    if version.etag == operations.compute_etag(source):
        return True
    with contextlib.suppress(PreconditionError, FileNotFoundError), source.open("rb") as file:
        return all(
            operations.read_range(version, index * _READ_BYTES, len(expected)) == expected
            for index, expected in enumerate(iter(lambda: file.read(_READ_BYTES), b""))
        )
    return False
