"""Every read of a blob is verified, and a failed read is not damage."""

import errno
import os
import random
import time
import tracemalloc

import pytest

from exactring.storage import blob_store
from exactring.storage.blob_store import BlobStore, read_parts, read_verified, request_parts
from exactring.storage.commit_record import hash_content

CONTENT = bytes(range(250))
HASH = hash_content(CONTENT)


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setattr(blob_store, "PART_BYTES", 100)
    return BlobStore(tmp_path / "blobs")


def fail_to_read(*_):
    yield CONTENT[:100]
    raise OSError(errno.EIO, "injected")


@pytest.mark.parametrize("seed", range(30))
def test_blob_is_restored_exactly_if_one_copy_is_intact(store, tmp_path, seed):
    generator = random.Random(seed)
    os.mkfifo(tmp_path / "pipe")
    copies = {
        "intact": request_parts(lambda index: CONTENT[100 * index :][:100]),
        "truncated": [CONTENT[: generator.randrange(250)]],
        "extended": [CONTENT, b"\0"],
        "missing": read_parts(tmp_path / "missing"),
        "pipe": read_parts(tmp_path / "pipe"),
        "unreadable": fail_to_read(),
    }
    names = generator.sample(sorted(copies), generator.randrange(6))
    if "unreadable" in names and "intact" not in names:
        with pytest.raises(OSError, match="injected"):
            store.restore_blob(HASH, map(copies.get, names))
    else:
        assert store.restore_blob(HASH, map(copies.get, names)) == ("intact" in names)
    assert store.read_blob(HASH) == (CONTENT if "intact" in names else None)
    assert [path.name for path in store.directory.glob("*")] == [HASH] * ("intact" in names)


def test_damage_that_keeps_the_file_version_is_found_by_each_read(store, monkeypatch):
    monkeypatch.setattr(blob_store, "read_file_version", lambda _: 0)
    for read in (lambda: store.read_part(HASH, 2), lambda: store.read_blob(HASH)):
        assert store.has_blob(store.add_blob(CONTENT)) and read()
        store.get_path(HASH).write_bytes(CONTENT[:-1] + b"\0")
        assert read() is None
        assert store.list_intact_hashes() == ()


def test_failed_read_is_neither_damage_nor_cached(store, monkeypatch):
    store.add_blob(CONTENT)
    with monkeypatch.context() as patch:
        patch.setattr(blob_store, "read_parts", fail_to_read)
        for call in (store.has_blob, store.read_blob, lambda item: store.restore_blob(item, [])):
            with pytest.raises(OSError, match="injected"):
                call(HASH)
        store.collect_garbage([HASH])
    assert store.read_blob(HASH) == CONTENT and store.has_blob(HASH)


@pytest.mark.parametrize("seed", range(10))
def test_repeated_and_reordered_parts_give_only_the_whole_blob(store, seed):
    generator = random.Random(seed)
    while not store.has_blob(HASH):
        assert not store.get_path(HASH).exists()
        index = generator.randrange(3)
        assert store.store_part(HASH, index, CONTENT[100 * index :][:100])
    assert store.read_blob(HASH) == CONTENT and store.count_partial_parts() == {}


def test_parts_with_another_hash_are_discarded(store):
    assert store.store_part(HASH, 0, bytes(100))
    assert store.count_partial_parts() == {HASH: 1}
    assert not store.store_part(HASH, 1, b"")
    assert list(store.directory.iterdir()) == []


def test_garbage_collection_spares_retained_recent_and_foreign_files(store):
    store.add_blob(CONTENT)
    other_hash = store.add_blob(b"other")
    store.store_part("0" * 64, 0, bytes(100))
    foreign_names = ["erased.csv", f"{other_hash}.job"]
    for name in (*foreign_names, f".{HASH}.01234567.tmp"):
        (store.directory / name).touch()
    store.collect_garbage([HASH], cutoff_unix_s=time.time() - 60)
    assert len(os.listdir(store.directory)) == 6
    store.collect_garbage([HASH])
    assert set(os.listdir(store.directory)) == {HASH, *foreign_names}


def test_endless_copy_is_abandoned(monkeypatch):
    monkeypatch.setattr(blob_store, "MAX_LOADED_BYTES", 1000)
    assert read_verified(HASH, [iter(lambda: b"x", None), [CONTENT]]) == CONTENT


def test_memory_does_not_grow_with_the_blob(tmp_path):
    source, target = BlobStore(tmp_path / "source"), BlobStore(tmp_path / "target")
    blob_hash = source.add_blob(bytes(16 * blob_store.PART_BYTES))
    tracemalloc.start()
    try:
        assert target.restore_blob(blob_hash, [source.open_copy(blob_hash)])
        assert target.has_blob(blob_hash)
        assert tracemalloc.get_traced_memory()[1] < 3 * blob_store.PART_BYTES
    finally:
        tracemalloc.stop()
