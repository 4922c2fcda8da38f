"""A machine's data directory, in memory. It decides with the product's acceptance rule."""

import copy
import functools
import hashlib

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.chunk_listing import encode_listing
from exactring.cluster.consensus.acceptance import accepts_commit, find_commit_defect
from exactring.storage.blob_store import PART_BYTES
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import find_first_missing_step


@functools.lru_cache(maxsize=1 << 16)
def hash_chunk(step, chunk):
    return hashlib.sha256(f"{step} {chunk}".encode()).digest()


class Disk:
    def __init__(self, disk_id):
        self.peers = []  # of the last leader
        self.disk_id, self.free_byte_count = disk_id, None
        self.file_system_id = None
        self.chunk_sizes = None  # in bytes, if the disk has a capacity
        self.generation = -1  # the highest that one of its workers has begun
        self.state = protocol.MachineState()
        self.job, self.entries, self.manifests = None, [], {}
        self.jobs = {}  # by hash: every revision that it has stored
        self.files = {}  # the last part of each blob, by hash
        self.part_counts = {}  # of the blobs that lack their last part
        self.chunks = {}  # step -> chunk indices
        self.now_s, self.stop_times_s = 0.0, {}  # by its own clock; by stopped_at_unix_s

    def take_snapshot(self):
        snapshot = copy.copy(self)
        snapshot.manifests, snapshot.chunks = dict(self.manifests), dict(self.chunks)
        return snapshot

    def add_chunks(self, step, chunks):
        self.chunks[step] = self.chunks.get(step, frozenset()) | frozenset(chunks)

    def count_step_bytes(self):
        steps = self.chunks.items() if self.chunk_sizes else ()
        return {step: sum(self.chunk_sizes[c] for c in chunks) for step, chunks in steps if chunks}

    def answer_request(self, request, entries):
        state, fields = self.state, {}
        match request:
            case protocol.Promise(epoch, leader_id) if epoch > state.promised_epoch:
                self.state = replace(state, promised_epoch=epoch, promised_leader_id=leader_id)
            case protocol.ReadManifests(hashes):
                fields["manifests"] = tuple(filter(None, map(self.manifests.get, hashes)))
            case protocol.Commit() if defect := find_commit_defect(state.record, request, entries):
                fields["defect"] = defect
            case protocol.Commit() if accepts_commit(state, request, entries):
                self.state, self.job = (
                    replace(state, record=request.record),
                    request.job or self.job,
                )
                if request.stop_age_s is not None:
                    times_s = {request.record.stopped_at_unix_s: self.now_s - request.stop_age_s}
                    self.stop_times_s = times_s | self.stop_times_s
                self.jobs = self.jobs | {request.record.job_hashes[-1]: self.job}
                self.entries = self.entries[: entries[0].step if entries else None] + entries
                self.manifests |= {hash_manifest(item): item for item in request.manifests}
            case protocol.MarkPublished(order) if state.record and state.record.order == order:
                self.state = replace(state, published=state.record)
                if request.frees_checkpoints:
                    self.delete_checkpoints(state.record.retention)
            case protocol.StoreFilePart(file_hash, index, content) if len(content) == PART_BYTES:
                self.part_counts = self.part_counts | {file_hash: index + 1}
            case protocol.StoreFilePart(file_hash, _, content):
                self.files = self.files | {file_hash: content}
            case protocol.ReadFilePart(file_hash, 0):
                return [protocol.FilePart(self.files.get(file_hash, b""))]
            case protocol.ReadHistory():
                reply = protocol.HistoryReply(state.record, self.job, dict(self.manifests))
                return [*protocol.split_pages(self.entries), reply]
        if self.state.record and self.state.record.stopped_at_unix_s in self.stop_times_s:
            stopped_at_s = self.stop_times_s[self.state.record.stopped_at_unix_s]
            fields["stop_age_s"] = self.now_s - stopped_at_s
        checkpoints = self.state.record.checkpoints if self.state.record else []
        hashes = tuple(c.manifest_hash for c in checkpoints if c.manifest_hash in self.manifests)
        listing = self._list_chunks() if isinstance(request, protocol.Probe) else None
        return [
            replace(
                self.state,
                manifest_hashes=hashes,
                file_hashes=tuple(self.files),
                partial_part_counts=self.part_counts,
                listing=listing,
                free_byte_count=self.free_byte_count,
                step_byte_counts=self.count_step_bytes(),
                file_system_id=self.file_system_id,
                **fields,
            )
        ]

    def copy_history(self, source, leader_id):
        """Return the order of the published record after copying that of source."""
        if record := source.state.published:
            entries = source.entries[: record.step + 1]
            job = source.jobs[record.job_hashes[-1]]
            commit = protocol.Commit(record, leader_id, job, list(source.manifests.values()))
            self.answer_request(
                commit, entries[find_first_missing_step(self.state.record, entries) :]
            )
            self.answer_request(protocol.MarkPublished(record.order, False), [])
        return self.state.published.order if self.state.published else (0, 0)

    def delete_checkpoints(self, retention):
        written = [step for step, c in self.chunks.items() if c and step <= max(retention.steps)]
        retained = {*retention.steps, max(written, default=None)}
        self.chunks = {
            s: c for s, c in self.chunks.items() if s >= retention.first_step or s in retained
        }

    def _list_chunks(self):
        return {
            step: encode_listing((chunk, hash_chunk(step, chunk)) for chunk in chunks)
            for step, chunks in self.chunks.items()
            if chunks
        }
