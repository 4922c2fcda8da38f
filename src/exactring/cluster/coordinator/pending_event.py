"""The `saved` event of a save that is being published, for a term that ends before logging it."""

from contextlib import suppress
from pathlib import Path

import msgspec

from exactring.system.decoding import DECODE_ERRORS

PENDING_EVENT_FILE = "pending-event.json"


class _Event(msgspec.Struct):
    chain_hash: str
    fields: dict[str, object]


class PendingEvent:
    """Like a `saved` event, it is not synced, and the run does not depend on it."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / PENDING_EVENT_FILE

    def write_event(self, chain_hash: str, fields: dict[str, object]) -> None:
        with suppress(OSError):
            self._path.write_bytes(msgspec.json.encode(_Event(chain_hash, fields)))

    def delete_event(self) -> None:
        with suppress(OSError):
            self._path.unlink()

    def take_fields(self, head_chain_hash: str) -> dict[str, object] | None:
        """Delete the event. Return its fields if its step is the published head."""
        event = None
        with suppress(OSError, *DECODE_ERRORS):
            event = msgspec.json.decode(self._path.read_bytes(), type=_Event)
        self.delete_event()
        return event.fields if event and event.chain_hash == head_chain_hash else None
