"""Which command a part in an object store belongs to.

Each part's name starts with its command's random prefix. A commit deletes the other parts that
preceded it, and no later commit lists one of those. So a delayed deletion is harmless
(journal/bugs/new-commands-share-part-names.md).
"""

import secrets
from contextlib import suppress
from pathlib import Path

import msgspec

from exactring.datasets.manifest import MANIFEST_NAME
from exactring.datasets.parts import list_part_names
from exactring.errors import InputError
from exactring.object_store import S3Path, StoreUnavailableError
from exactring.object_store.operations import read_version
from exactring.object_store.temporary_objects import discard_object
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import write_durably

_OWNER_NAME = "part-owner.json"  # in the staging directory, so that a resumed command keeps it


class PartOwner(msgspec.Struct, frozen=True):
    name_prefix: str = ""  # hexadecimal digits; none for a local output
    commit_writer: str | None = None  # of the output's manifest when the command started
    secret: bytes = b""  # encrypts the objects that its tasks exchange, and its parts of key files

    def has_later_commit(self, target: S3Path) -> bool:
        """Return whether a commit since the command's start may be deleting its parts."""
        return _read_commit_writer(target) not in (None, self.commit_writer)


def read_part_owner(staging_root: Path) -> PartOwner:
    try:
        return msgspec.json.decode((staging_root / _OWNER_NAME).read_bytes(), type=PartOwner)
    except (FileNotFoundError, *DECODE_ERRORS):
        return PartOwner()


def assign_part_owner(staging_root: Path, target: S3Path) -> PartOwner:
    """Return that of an interrupted command if its parts can still be committed, or a new one."""
    owner, commit_writer = read_part_owner(staging_root), _read_commit_writer(target)
    if not owner.secret or owner.commit_writer != commit_writer:
        owner = PartOwner(secrets.token_hex(8), commit_writer, secrets.token_bytes(32))
        write_durably(staging_root / _OWNER_NAME, msgspec.json.encode(owner))
    return owner


def delete_uncommitted_parts(owner: PartOwner, target: S3Path) -> None:
    """Ignores errors of the store: the next commit deletes the remaining parts."""
    with suppress(InputError, OSError, StoreUnavailableError):
        if names := {path.name for path in target.glob(f"part-{owner.name_prefix}*.bin")}:
            for name in names - list_part_names(target):
                discard_object(target / name)


def _read_commit_writer(target: S3Path) -> str | None:
    version = read_version((target / MANIFEST_NAME).object_name)
    return None if version is None else version.writer
