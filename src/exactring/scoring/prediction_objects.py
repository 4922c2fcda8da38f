"""Replacing the output of `predict` in an object store, which has no rename.

A commit has its own writer ID, which is in the name of its marker and of its parts. So a delayed
deletion removes nothing of a later commit. The marker is no Parquet file, and readers refuse the
directory while it has one (journal/bugs/10.15-second-predict-destroys-output.md).

If the store evaluates conditions, a copy only replaces a placeholder with its part's name. So the
deletion of that name also ends a copy that is under way (journal/bugs/late-copy-adds-rows.md).
"""

import hashlib
import re
import secrets
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress

from exactring.errors import ExactringError, InputError
from exactring.object_store import S3Path, is_regular_file
from exactring.object_store.client import (
    PreconditionError,
    RequestRefusedError,
    UnsupportedRequestError,
)
from exactring.object_store.operations import (
    ObjectVersion,
    copy_object,
    is_first_attempt_refused,
    read_version,
    write_object,
)
from exactring.object_store.temporary_objects import (
    discard_directories,
    is_deletion_allowed,
    is_directory_open,
    list_temporary_objects,
)
from exactring.system.background import ThreadExecutor

INCOMPLETE_NAME = "incomplete.parquet"  # the end of a marker's name
_MARKER_NAME = re.compile(rf"(0[0-9a-f]{{15}})-{re.escape(INCOMPLETE_NAME)}")
_MARKER_CONTENT = b"`exactring predict` has not finished; run it again\n"
_PLACEHOLDER_NAME = f"part-00000-{'0' * 16}.parquet"
_PLACEHOLDER_SOURCE_NAME = ".placeholder"  # beside the sources
_REQUEST_THREAD_COUNT = 32


def build_part_name(index: int, part_count: int, identifier: str) -> str:
    return f"part-{index:0{max(5, len(str(part_count)))}d}-{identifier[:16]}.parquet"


def commit_objects(
    directory: S3Path, sizes: Mapping[str, int], output: S3Path, empty_part: bytes
) -> None:
    """Replace output by the objects of directory that sizes names, in that order.

    directory is beside those of other commands. Raises InputError if one of them takes over.
    """
    staged = {path.name: path for path in list_temporary_objects(directory)}
    if any(name not in staged or staged[name].stat().st_size != sizes[name] for name in sizes):
        raise build_conflict_error(output)
    sources = [staged[name] for name in sizes]
    if (
        _list_contents(_list_objects(output)) == _list_contents(sources)
        and not output.is_nonempty_object()
    ):
        _discard_other_sources(directory, output)
        return
    (directory / _PLACEHOLDER_SOURCE_NAME).write_bytes(_MARKER_CONTENT)
    if is_deletion_allowed(output):
        _replace_objects(sources, output)
    else:
        _create_objects(sources, output, empty_part)


def _replace_objects(sources: Sequence[S3Path], output: S3Path) -> None:
    """Nothing is deleted before all copies exist.

    Of two commits, the one with the higher writer ID deletes the other's sources, which makes its
    remaining copies fail. So a command that has listed this one's parts deletes none of them.
    """
    directory, earlier_writers = sources[0].parent, _list_writers(_list_objects(output))
    number = 1 + max((int(item[:4], 16) for item in earlier_writers), default=0)
    writer = f"{number:04x}{secrets.token_hex(6)}"
    targets = [output / build_part_name(i, len(sources), writer) for i in range(len(sources))]
    (marker := output / f"{writer}-{INCOMPLETE_NAME}").write_bytes(
        _MARKER_CONTENT + directory.name.encode()
    )
    uncertain_targets = set[S3Path]()
    try:
        markers = {*_split_markers(_list_objects(output))[0]} - {marker}
        is_overtaken = max(_list_writers(markers), default="") > writer
        is_overtaken = is_overtaken or not is_directory_open(directory)
        if is_overtaken:
            discard_directories(directory)
        if is_overtaken or not _has_sources(sources):
            raise build_conflict_error(output)
        directory_names = {*map(_read_directory_name, markers)}
        for name in directory_names - {"", directory.name}:
            discard_directories(directory.parent / name)
        replaced = {*_split_markers(_list_objects(output))[1]}
        _copy_objects(sources, targets, uncertain_targets)
        listed = _check_targets(sources, targets, output)
    except (ExactringError, FileNotFoundError) as error:
        has_sources = _has_sources(sources)
        if has_sources and not isinstance(error, RequestRefusedError):
            raise  # a repetition resumes
        discard_directories(directory)
        _delete_objects(path for path in _list_objects(output) if path.stem.endswith(writer))
        if not uncertain_targets:  # else a delayed copy may still add a part
            marker.unlink()
        if has_sources:
            raise
        raise build_conflict_error(output) from None
    _discard_other_sources(directory, output)
    _delete_objects(replaced | _select_marked_parts(listed, markers))
    if output.is_nonempty_object():
        output.unlink()
        if output.is_nonempty_object():  # SeaweedFS keeps it while its name is a prefix of others
            for paths in targets, markers, [marker], [output]:
                _delete_objects(paths)
            if output.is_nonempty_object():
                raise build_conflict_error(output)
            _replace_objects(sources, output)
            return
    if directory.name in directory_names:  # a resumed command; its earlier copies still had sources
        discard_directories(directory)
        _delete_objects(_select_marked_parts(_list_objects(output), markers))
    _delete_objects(markers)
    marker.unlink()


def _create_objects(sources: Sequence[S3Path], output: S3Path, empty_part: bytes) -> None:
    """Without deletions, the marker has one name, and at last becomes a part without rows."""
    targets = [output / build_part_name(i, len(sources), x.name) for i, x in enumerate(sources)]
    marker, listed = output / _PLACEHOLDER_NAME, {*_list_objects(output)}
    if listed - {marker, *targets} or output.is_nonempty_object():
        raise _build_permission_error(output)
    content = _MARKER_CONTENT + hashlib.sha256(repr([x.name for x in targets]).encode()).digest()
    if marker not in listed:
        with suppress(PreconditionError):
            try:
                write_object(marker.object_name, content, {"IfNoneMatch": "*"})
            except UnsupportedRequestError:
                marker.write_bytes(content)
    is_complete = listed == {marker, *targets}
    if (actual := marker.read_bytes()) != content and not (is_complete and actual == empty_part):
        raise _build_permission_error(output)
    _discard_other_sources(sources[0].parent, output)
    _copy_objects(sources, targets, set())
    if {*_check_targets(sources, targets, output)} != {marker, *targets}:
        raise build_conflict_error(output)
    marker.write_bytes(empty_part)


def _discard_other_sources(directory: S3Path, output: S3Path) -> None:
    """Spare the commits that have a marker, which a failed copy might leave in output."""

    def list_kept() -> set[S3Path]:
        names = map(_read_directory_name, _split_markers(_list_objects(output))[0])
        return {directory, *(directory.parent / name for name in names if name)}

    discard_directories(directory.parent, list_kept)


def _list_objects(output: S3Path) -> list[S3Path]:
    return sorted(path for path in output.iterdir() if is_regular_file(path))


def _list_contents(paths: Iterable[S3Path]) -> list[tuple[int, str]]:
    return [(path.stat().st_size, path.stat().etag or str(path)) for path in paths]


def _split_markers(paths: Sequence[S3Path]) -> tuple[list[S3Path], list[S3Path]]:
    """Return the markers and the parts."""
    markers = [path for path in paths if path.name.endswith(INCOMPLETE_NAME)]
    return markers, [path for path in paths if path not in markers]


def _list_writers(paths: Iterable[S3Path]) -> list[str]:
    """Return the IDs of the markers among paths. Each begins with a sequence number."""
    return [match[1] for path in paths if (match := _MARKER_NAME.fullmatch(path.name))]


def _select_marked_parts(paths: Iterable[S3Path], markers: Iterable[S3Path]) -> set[S3Path]:
    writers = {path.name.partition("-")[0] for path in markers}
    return {path for path in paths if path.stem.rpartition("-")[2] in writers}


def _read_directory_name(marker: S3Path) -> str:
    """Return where the marker's command has its sources, or "" if that command has ended."""
    try:
        name = marker.read_bytes().removeprefix(_MARKER_CONTENT)
    except (FileNotFoundError, PreconditionError):
        return ""
    return name.decode() if name.isalnum() else ""


def _has_sources(sources: Sequence[S3Path]) -> bool:
    directory = sources[0].parent
    return {*sources, directory / _PLACEHOLDER_SOURCE_NAME} <= {*list_temporary_objects(directory)}


def _check_targets(
    sources: Sequence[S3Path], targets: Sequence[S3Path], output: S3Path
) -> list[S3Path]:
    """Return the objects of output."""
    sizes = {path: path.stat().st_size for path in _list_objects(output)}
    if [sizes.get(path) for path in targets] != [path.stat().st_size for path in sources]:
        raise build_conflict_error(output)
    return list(sizes)


def _copy_objects(
    sources: Sequence[S3Path], targets: Sequence[S3Path], uncertain_targets: set[S3Path]
) -> None:
    """uncertain_targets receives those for which a request without a response may still end."""
    output = targets[0].parent

    def read_existing_version(path: S3Path) -> ObjectVersion:
        if (version := read_version(path.object_name)) is None:
            raise build_conflict_error(output)
        return version

    def send_copy(source: ObjectVersion, target: S3Path, conditions: dict[str, str]) -> None:
        try:
            if not copy_object(source, target.object_name, conditions):
                uncertain_targets.add(target)
        except ExactringError as error:
            if not is_first_attempt_refused(error):
                uncertain_targets.add(target)
            raise

    def replace_version(source: ObjectVersion, target: S3Path, old: ObjectVersion | None) -> None:
        conditions = {"IfMatch": f'"{old.etag}"'} if old else {"IfNoneMatch": "*"}
        try:
            send_copy(source, target, conditions if old is None or old.etag else {})
        except (PreconditionError, UnsupportedRequestError):
            # Else an earlier attempt has succeeded, or a later commit has deleted target.
            if read_version(target.object_name) == old:  # the store cannot evaluate conditions
                send_copy(source, target, {})

    def copy_part(source: S3Path, target: S3Path) -> None:
        if not has_conditions:  # a late placeholder would overwrite the part
            send_copy(source.stat(), target, {})
            return
        if (version := read_version(target.object_name)) is None:
            replace_version(placeholder, target, None)
        replace_version(source.stat(), target, version or read_existing_version(target))

    placeholder = read_existing_version(sources[0].parent / _PLACEHOLDER_SOURCE_NAME)
    has_conditions = _probe_copy_conditions(placeholder, sources[0].parent / ".probe")
    with ThreadExecutor(_REQUEST_THREAD_COUNT, "copy") as executor:
        list(executor.map(copy_part, sources, targets))


def _probe_copy_conditions(source: ObjectVersion, target: S3Path) -> bool:
    """Return whether the store refuses a second copy to target for its If-None-Match."""
    with suppress(RequestRefusedError, UnsupportedRequestError):
        try:
            for _ in range(2):
                copy_object(source, target.object_name, {"IfNoneMatch": "*"})
        except PreconditionError:
            return True
    return False


def _delete_objects(paths: Iterable[S3Path]) -> None:
    with ThreadExecutor(_REQUEST_THREAD_COUNT, "delete") as executor:
        list(executor.map(S3Path.unlink, paths))


def build_conflict_error(output: S3Path) -> InputError:
    return InputError(f"--output {output} was written by another command")


def _build_permission_error(output: S3Path) -> InputError:
    return InputError(
        f"--output {output} has objects of another command; replacing them needs s3:DeleteObject"
    )
