"""Damaged files of a data directory read as intact, absent or damaged: never as something else."""

import contextlib
import hashlib
import shutil

import msgspec
import pytest

from exactring.cluster.replica import Replica
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import RECORD_KEY, ControlStore, Lease
from exactring.cluster.store.sqlite import SqliteBackend
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.storage.checkpoints.chunk_file import ChunkState, read_chunk, read_chunk_index
from exactring.storage.checkpoints.manifest import hash_chunk_state, hash_manifest
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import CheckpointId, CommitRecord, History
from exactring.storage.directories.run_directory import ClusterInfo, read_cluster_info
from exactring.storage.ledger.entry import decode_entries, encode_entries, find_broken_link
from exactring.system.decoding import DECODE_ERRORS
from tests.fuzz.cases import mutate_bytes, mutate_json, restore_files
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger

JOB = build_job(steps=4)
LEDGER = build_ledger(JOB)
MANIFEST = bytes(64)


def test_chunk_files_yield_only_verified_states(fuzzer, tmp_path):
    states = [bytes([index]) * 8 * index for index in range(1, 6)]
    chunks = [ChunkState(i, hash_chunk_state(state), state) for i, state in enumerate(states)]
    CheckpointStore(tmp_path).write_chunks(0, chunks)
    (path,) = tmp_path.rglob("*.chunks")
    content = path.read_bytes()
    index_start, index_stop = sum(map(len, states)), len(content) - 44

    def run_case(random):
        if random.random() < 0.5:
            path.write_bytes(mutate_bytes(random, content))
        else:  # with a matching hash, so that the rows are parsed
            index = mutate_bytes(random, content[index_start:index_stop])
            row_count = (len(index) // 48).to_bytes(4, "little")
            trailer = row_count + hashlib.sha256(index).digest() + content[-8:]
            path.write_bytes(content[:index_start] + index + trailer)
        locations = read_chunk_index(path)
        for location in locations:
            if (state := read_chunk(location)) is not None:
                assert hash_chunk_state(state) == location.state_hash
        return bool(locations)

    assert fuzzer.run_cases(1000, run_case).keys() == {False, True}


def test_a_damaged_history_is_intact_or_gets_a_new_disk_id(fuzzer, tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    record = CommitRecord(
        run_id="run",
        epoch=1,
        sequence=1,
        members=(),
        settings_hash=hash_job_settings(JOB),
        job_hashes=(hash_job(JOB),),
        step=JOB.steps,
        data_cursor=0,
        chain_hash=LEDGER[-1].chain_hash,
        recent_saves=(CheckpointId(JOB.steps, hash_manifest(MANIFEST)),),
    )
    history = History(record, JOB, LEDGER, {hash_manifest(MANIFEST): MANIFEST})
    store = Replica(tmp_path)
    disk_id = store.open_for_writing()
    store.store_published(history)
    paths = sorted(tmp_path.glob("history/*"))

    def run_case(random):
        with restore_files(tmp_path):
            path = random.choice(paths)
            mutate = mutate_json if path.suffix == ".json" else mutate_bytes
            path.write_bytes(mutate(random, path.read_bytes()))
            store = Replica(tmp_path)
            actual = store.read_history(is_published=True)
            is_intact = store.open_for_writing() == disk_id
            assert actual == (history if is_intact else None)
            assert store.read_machine_state().record == (record if is_intact else None)
            for directory in tmp_path.glob("history.damaged-*"):
                shutil.rmtree(directory)
        return is_intact

    assert fuzzer.run_cases(250, run_case)[False] > 200


def test_an_edited_ledger_breaks_its_chain(fuzzer):
    def run_case(random):
        lines = encode_entries(LEDGER).splitlines(keepends=True)
        index = random.randrange(len(lines))
        lines[index] = mutate_json(random, lines[index])
        try:
            entries = decode_entries(b"".join(lines))
        except DECODE_ERRORS:
            return "malformed"
        if find_broken_link(None, entries) is not None:
            return "broken"
        assert entries == LEDGER[: len(entries)]
        return "intact"

    assert fuzzer.run_cases(2000, run_case).keys() >= {"malformed", "broken"}


def test_a_damaged_cluster_file_is_ignored(fuzzer, tmp_path):
    content = msgspec.json.encode(ClusterInfo("http://127.0.0.1:1", []))

    def run_case(random):
        (tmp_path / "cluster.json").write_bytes(mutate_json(random, content))
        return read_cluster_info(tmp_path) is None

    assert fuzzer.run_cases(200, run_case).keys() == {False, True}


def test_a_damaged_sqlite_store_never_blocks_the_election(fuzzer, tmp_path):
    path = tmp_path / "store.sqlite"
    backend, lease = SqliteBackend(path), msgspec.json.encode(Lease("term", "url", "nonce"))
    backend.write_if("lease", None, {"lease": lease, RECORD_KEY: b"{}"})
    content = path.read_bytes()
    offsets = [offset for offset, byte in enumerate(content) if byte or offset < 120]

    def run_case(random):
        damaged = bytearray(content)
        for offset in random.sample(offsets, random.choice([1, 1, 4])):
            damaged[offset] ^= 1 << random.randrange(8)
        path.write_bytes(damaged)
        if random.random() < 0.1:
            path.write_bytes(content)
            backend.write_if("lease", lease, {"lease": mutate_json(random, lease)})
        store = ControlStore(backend, "url", is_exclusive=True)
        for attempt in range(4):
            with contextlib.suppress(StoreError):
                store.poll()
                store.read_value(RECORD_KEY)
                if store.term_id and store.write_value(store.term_id, RECORD_KEY, b"new"):
                    return attempt
        raise AssertionError("the store stays unusable")

    assert len(fuzzer.run_cases(100, run_case)) > 1


def test_a_damaged_write_version_does_not_make_the_store_read_only(tmp_path):
    path = tmp_path / "store.sqlite"
    backend = SqliteBackend(path)
    backend.write_if("lease", None, {"lease": b"old"})
    with path.open("r+b") as file:
        file.seek(18)
        file.write(b"\x03")
    with pytest.raises(StoreError, match="readonly"):
        backend.write_if("lease", b"old", {"lease": b"new"})
    assert backend.write_if("lease", None, {"lease": b"new"})
