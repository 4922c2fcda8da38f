"""After a failed fsync, Linux marks the pages clean, so no later fsync writes them."""

import errno
import os

import pytest

from exactring.storage.blob_store import PART_BYTES, BlobStore
from exactring.storage.commit_record import hash_content

PARTS = b"a" * PART_BYTES, b"b" * PART_BYTES, b"c"
BLOB_HASH = hash_content(b"".join(PARTS))


@pytest.mark.parametrize("failed_index", range(len(PARTS)))
def test_part_whose_fsync_failed_is_not_counted(tmp_path, monkeypatch, failed_index):
    store, fsync = BlobStore(tmp_path), os.fsync
    for index in range(failed_index):
        assert store.store_part(BLOB_HASH, index, PARTS[index])

    def sync_only_directories(descriptor):
        if os.path.isfile(descriptor):
            raise OSError(errno.ENOSPC, "No space left on device")
        fsync(descriptor)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(os, "fsync", sync_only_directories)
        store.store_part(BLOB_HASH, failed_index, PARTS[failed_index])
    assert store.count_partial_parts() == {}
    assert all(store.store_part(BLOB_HASH, *item) for item in enumerate(PARTS))
    assert store.list_intact_hashes() == (BLOB_HASH,)
