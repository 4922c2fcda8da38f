"""Having the holders of one checkpoint upload it: each chunk once, by another if one fails."""

import asyncio
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress

from exactring.cluster.protocol import ChunksUploaded, CoordinatorMessage, EndUpload, UploadChunks
from exactring.cluster.status import ChunkHolder
from exactring.errors import ExactringError
from exactring.storage.checkpoints.manifest import split_hashes
from exactring.storage.commit_record import Shard

SHARD_TIMEOUT_S = 30.0  # then other holders upload the chunks too, and the first copy counts

SendToWorker = Callable[[int, CoordinatorMessage], None]  # by connection ID


class CheckpointUpload:
    """holders maps connection IDs to machines. Those of avoided_machines are asked last."""

    def __init__(
        self,
        backup_path: str,
        step: int,
        manifest: bytes,
        holders: Mapping[int, ChunkHolder],
        avoided_machines: Collection[str],
        send: SendToWorker,
        *,
        id_prefix: str = "",
    ) -> None:
        self.upload_id = id_prefix + secrets.token_hex(8)
        self.problems: dict[str, str] = {}  # by machine
        self.shards: dict[str, Shard] = {}  # by name
        self._backup_path, self._step, self._hashes = backup_path, step, split_hashes(manifest)
        self._holders, self._avoided_machines, self._send = holders, avoided_machines, send
        self._candidates = defaultdict[int, set[int]](set)  # the untried holders of each chunk
        for connection_id, holder in holders.items():
            for chunk in holder.chunk_indices:
                self._candidates[chunk].add(connection_id)
        self._missing_chunks = set(range(len(self._hashes)))
        self._assigned_chunks = defaultdict[int, set[int]](set)  # by connection ID
        self._deadlines_s: dict[int, float] = {}  # for the next shard, by connection ID
        self._has_changed = asyncio.Event()

    async def upload_chunks(self) -> None:
        """Return when all chunks are in self.shards. Raises ExactringError if one cannot be."""
        try:
            for connection_id in self._holders:  # so that all keep the step, in case they are asked
                self._request_chunks(connection_id, [])
            while self._missing_chunks:
                self._assign_chunks()
                self._has_changed.clear()
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._has_changed.wait(), SHARD_TIMEOUT_S / 10)
        finally:
            for connection_id in self._holders:
                self._send(connection_id, EndUpload())

    def receive_reply(self, connection_id: int, reply: ChunksUploaded) -> None:
        if reply.upload_id != self.upload_id or connection_id not in self._holders:
            return
        if reply.shard is None:
            self.record_failure(connection_id, reply.problem)
            return
        self.shards[reply.shard.name] = reply.shard
        self._missing_chunks.difference_update(chunk for chunk, _ in reply.shard.chunks)
        self._deadlines_s[connection_id] = time.monotonic() + SHARD_TIMEOUT_S
        if not self._missing_chunks:
            self._has_changed.set()

    def record_failure(self, connection_id: int, problem: str) -> None:
        if connection_id in self._holders:
            self.problems[self._holders[connection_id].machine] = problem
            self._assigned_chunks.pop(connection_id, None)
            for chunk in self._holders[connection_id].chunk_indices:
                self._candidates[chunk].discard(connection_id)
            self._has_changed.set()

    def _assign_chunks(self) -> None:
        now_s, in_progress, overdue = time.monotonic(), set(), set()
        for connection_id, chunks in self._assigned_chunks.items():
            chunks &= self._missing_chunks
            late_s = now_s - self._deadlines_s[connection_id] if chunks else 0.0
            if late_s <= 0:
                in_progress |= chunks
                continue
            problem = f"it has uploaded nothing for {SHARD_TIMEOUT_S:.0f} s"
            self.problems[self._holders[connection_id].machine] = problem
            if late_s < 3 * SHARD_TIMEOUT_S:  # a slow store makes every holder late
                overdue |= chunks
        loads = Counter({key: len(chunks) for key, chunks in self._assigned_chunks.items()})
        requests = defaultdict[int, list[int]](list)

        def rank_holder(connection_id: int) -> tuple[bool, int]:
            machine = self._holders[connection_id].machine
            return machine in self._avoided_machines or machine in self.problems, loads[
                connection_id
            ]

        for chunk in sorted(self._missing_chunks - in_progress):
            if candidates := self._candidates[chunk]:
                connection_id = min(candidates, key=rank_holder)
                candidates.remove(connection_id)
                loads[connection_id] += 1
                requests[connection_id].append(chunk)
            elif chunk not in overdue:
                raise ExactringError(self._describe_failure(chunk))
        for connection_id, indices in requests.items():
            if not self._assigned_chunks[connection_id]:
                self._deadlines_s[connection_id] = now_s + SHARD_TIMEOUT_S
            self._assigned_chunks[connection_id].update(indices)
            self._request_chunks(connection_id, indices)

    def _request_chunks(self, connection_id: int, indices: list[int]) -> None:
        chunks = [(chunk, self._hashes[chunk]) for chunk in indices]
        request = UploadChunks(self.upload_id, self._backup_path, self._step, chunks)
        self._send(connection_id, request)

    def _describe_failure(self, chunk: int) -> str:
        machines = (item.machine for item in self._holders.values() if chunk in item.chunk_indices)
        causes = [f"{machine}: {self.problems.get(machine)}" for machine in machines]
        cause = "; ".join(causes) or "no connected machine has it"
        return f"chunk {chunk} of step {self._step} cannot be uploaded ({cause})"
