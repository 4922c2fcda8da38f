"""A follower's copy of the store's record, which reveals the run after the loss of that store."""

import asyncio
import logging
import time
from contextlib import suppress

from msgspec import Struct

from exactring.cluster.consensus.run_evidence import RunEvidence
from exactring.cluster.coordinator.storage import CoordinatorStorage
from exactring.cluster.settings import CoordinatorSettings
from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import CommitRecord
from exactring.storage.directories.blobs import is_media_error
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import write_durably

FOLLOWED_RECORD_FILE = "followed-record.json"
READ_INTERVAL_S = 1.0
_logger = logging.getLogger(__name__)


class _Content(Struct):
    store_url: str | None
    record: CommitRecord


class FollowedRecord:
    def __init__(
        self, settings: CoordinatorSettings, storage: CoordinatorStorage, evidence: RunEvidence
    ) -> None:
        self._storage, self._evidence, self._store_url = storage, evidence, settings.store_url
        self._settings_hash = settings.run.hash_settings()
        self._path = settings.run_directory / FOLLOWED_RECORD_FILE
        self._written_voters: object = None
        self._write: asyncio.Task[None] | None = None
        self._due_at_s = 0.0

    async def load_record(self) -> None:
        """Another --store names another run of the job. Raises OSError."""
        try:
            content = await self._storage.call_disk(self._path.read_bytes)
        except OSError as error:
            if isinstance(error, FileNotFoundError) or is_media_error(error):
                return
            raise
        with suppress(*DECODE_ERRORS):
            stored: _Content = decode_value(content, _Content)
            is_same_job = stored.record.settings_hash == self._settings_hash
            if is_same_job and self._store_url in (None, stored.store_url):
                self._evidence.add_record(stored.record, is_published=True)

    async def copy_record(self) -> None:
        """Call it while another coordinator leads. Raises StoreError."""
        if time.monotonic() < self._due_at_s:
            return
        self._due_at_s = time.monotonic() + READ_INTERVAL_S
        record = await self._storage.read_stored_record()
        if record is None or record.settings_hash != self._settings_hash:
            return
        self._evidence.add_record(record, is_published=True)
        voters = record.run_id, record.members, record.retired_disk_ids
        if voters != self._written_voters and (self._write is None or self._write.done()):
            self._write = asyncio.create_task(self._write_record(record, voters))

    async def _write_record(self, record: CommitRecord, voters: object) -> None:
        content = encode_value(_Content(self._store_url, record))
        try:
            await self._storage.call_disk(lambda: write_durably(self._path, content))
        except OSError as error:
            _logger.warning("cannot write %s: %s", self._path, error)
        self._written_voters = voters
