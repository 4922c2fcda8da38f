"""Checks of what a leader keeps in memory for long. After a failed one, a new term reloads it."""

import zlib
from collections.abc import Iterator, Sequence

import msgspec

from exactring.cluster import protocol  # noqa: F401
from exactring.cluster.settings import RunSettings
from exactring.errors import CorruptionError
from exactring.storage.ledger.entry import LedgerEntry, find_broken_link


class ValueChecksum:
    """The checksum of an immutable value."""

    def __init__(self, name: str, value: object) -> None:
        self._name, self._value = name, value
        self._checksum = _compute_checksum(self._value)

    def check_value(self) -> None:
        if _compute_checksum(self._value) != self._checksum:
            raise CorruptionError(f"the {self._name} in memory does not match its checksum")

    def replace_value(self, value: object) -> None:
        """value derives from the current one, which is therefore checked after it was read."""
        checksum = _compute_checksum(value)
        self.check_value()
        self._value, self._checksum = value, checksum


def _compute_checksum(value: object) -> int:
    return zlib.crc32(msgspec.msgpack.encode(value))


def check_entry(entries: Sequence[LedgerEntry], step: int) -> None:
    """Check the entry of step, if entries, which start at step 0, have one."""
    previous = entries[step - 1] if 0 < step < len(entries) else None
    if find_broken_link(previous, entries[step : step + 1]) is not None:
        raise CorruptionError(f"the ledger in memory has a broken hash chain at step {step}")


def compute_files_checksum(run: RunSettings) -> list[int]:
    """Cover the blobs that the coordinator loaded at its start, which no term reloads."""
    blobs = run.lineage, run.excluded_values, *run.paths.bitmaps.values()
    return [*map(zlib.crc32, blobs), _compute_checksum(run.package)]


def compute_options_checksum(run: RunSettings) -> int:
    """Cover what every term reads: the small settings, and the names that messages encode."""
    values = run.options, run.expected_machines, run.required_step, run.replay_id
    return zlib.crc32(ascii((values, list(map(_describe_struct, _STRUCT_TYPES)))).encode())


def _describe_struct(struct_type: type[msgspec.Struct]) -> object:
    """The annotations have the strings of each Literal."""
    names = struct_type.__struct_config__.tag, struct_type.__struct_encode_fields__
    return names, struct_type.__struct_defaults__, struct_type.__annotations__


def _list_struct_types(base: type[msgspec.Struct]) -> Iterator[type[msgspec.Struct]]:
    for struct_type in base.__subclasses__():
        if struct_type.__module__.startswith("exactring."):
            yield struct_type
            yield from _list_struct_types(struct_type)


_STRUCT_TYPES = tuple(_list_struct_types(msgspec.Struct))  # protocol has imported its own
