"""Uploading this machine's chunks of a published step to the backup, beside training."""

import itertools
import os
import queue
import secrets
import threading
from collections.abc import Iterator
from contextlib import ExitStack, suppress

from exactring.cluster.protocol import ChunksUploaded, UploadChunks
from exactring.cluster.worker.resources import Send
from exactring.errors import ExactringError
from exactring.object_store import parse_path
from exactring.storage.backups.shards import (
    CHECKPOINTS_NAME,
    ShardStore,
    is_backup,
    write_file,
)
from exactring.storage.checkpoints.chunk_file import ChunkLocation
from exactring.storage.checkpoints.manifest import hash_chunk_state
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import Shard
from exactring.system import failpoints

MAX_SHARD_BYTES = 16 << 20

_Key = tuple[int, bytes]  # chunk index and state hash


class BackupUploader:
    def __init__(self, checkpoints: CheckpointStore) -> None:
        self._checkpoints = checkpoints
        self._upload: _Upload | None = None

    def upload_chunks(self, request: UploadChunks, send: Send) -> None:
        if self._upload is None or self._upload.upload_id != request.upload_id:
            self.end_upload()
            self._upload = _Upload(self._checkpoints, request, send)
        self._upload.requests.put(request)

    def end_upload(self) -> None:
        if self._upload:
            self._upload.has_ended = True
            self._upload.requests.put(None)
            self._upload = None


class _Upload:
    """Keeps the step's files open, so that later saves can delete them meanwhile."""

    def __init__(self, checkpoints: CheckpointStore, first: UploadChunks, send: Send) -> None:
        self.upload_id, self.has_ended = first.upload_id, False
        self.requests: queue.SimpleQueue[UploadChunks | None] = queue.SimpleQueue()
        self._checkpoints, self._step, self._send = checkpoints, first.step, send
        self._backup = parse_path(first.backup_path)
        self._copies: dict[_Key, list[tuple[int, ChunkLocation]]] = {}  # with their descriptors
        threading.Thread(target=self._serve_requests, name="backup", daemon=True).start()

    def _serve_requests(self) -> None:
        with ExitStack() as stack:
            with suppress(OSError):  # the chunks that it lacks then are reported as such
                self._open_files(stack)
            while request := self.requests.get():
                pending = dict.fromkeys(request.chunks)
                try:
                    for shard, keys in self._write_shards(request.chunks):
                        self._send(ChunksUploaded(self.upload_id, shard))
                        for key in keys:
                            del pending[key]
                    problem = f"it has no intact copy of some chunks of step {self._step}"
                except (OSError, ExactringError) as error:
                    problem = str(error)
                if pending:
                    self._send(ChunksUploaded(self.upload_id, None, problem))

    def _open_files(self, stack: ExitStack) -> None:
        locations = itertools.chain(*self._checkpoints.locate_chunks(self._step).values())
        descriptors = {}
        for location in locations:
            if location.path not in descriptors:
                descriptors[location.path] = os.open(location.path, os.O_RDONLY)
                stack.callback(os.close, descriptors[location.path])
            copies = self._copies.setdefault((location.chunk_index, location.state_hash), [])
            copies.append((descriptors[location.path], location))

    def _write_shards(self, keys: list[_Key]) -> Iterator[tuple[Shard, list[_Key]]]:
        if keys and not is_backup(self._backup):
            raise ExactringError(f"{self._backup} is not the coordinator's directory of that name")
        directory = ShardStore(self._backup / CHECKPOINTS_NAME).get_step_directory(self._step)
        for states in self._read_groups(keys):
            chunks = [(key[0], len(state)) for key, state in states.items()]
            shard = Shard(f"{self.upload_id}-{secrets.token_hex(8)}.shard", chunks)
            failpoints.hit("backup.write_shard")
            if self.has_ended:
                return
            write_file(directory / shard.name, b"".join(states.values()))
            yield shard, list(states)

    def _read_groups(self, keys: list[_Key]) -> Iterator[dict[_Key, bytes]]:
        """Yield the verified states of keys, in groups of about MAX_SHARD_BYTES."""
        states: dict[_Key, bytes] = {}
        for key in keys:
            for descriptor, location in self._copies.get(key, ()):
                state = os.pread(descriptor, location.byte_count, location.offset)
                if hash_chunk_state(state) == key[1]:
                    states[key] = state
                    break
            if sum(map(len, states.values())) >= MAX_SHARD_BYTES:
                yield states
                states = {}
        if states:
            yield states
