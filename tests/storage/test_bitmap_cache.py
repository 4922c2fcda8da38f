"""A machine fetches each bitmap once, and never uses a damaged one."""

import pytest

from exactring.errors import InputError
from exactring.job.spec import Exclusion, RecordSet
from exactring.storage.bitmap_cache import load_cached_bitmaps
from exactring.storage.blob_store import read_parts
from exactring.storage.commit_record import hash_content
from tests.support.jobs import build_job


def test_damaged_copy_of_a_bitmap_is_fetched_again(tmp_path, monkeypatch):
    monkeypatch.setattr("exactring.storage.blob_store.PART_BYTES", 100)
    bitmap, source = bytes([1]) * 1251, tmp_path / "source"
    records = RecordSet(count=1251, bitmap_hash=hash_content(bitmap))
    exclusion = Exclusion(start=0, stop=10_007, records=records)
    job = build_job(record_count=10_007, exclusions=[exclusion])

    def load_bitmap():
        bitmaps = load_cached_bitmaps(tmp_path, job, None, lambda _: [read_parts(source)])
        return bitmaps[records.bitmap_hash].tobytes()

    source.write_bytes(bytes(1251))
    with pytest.raises(InputError, match="was altered"):
        load_bitmap()
    for _ in range(2):
        source.write_bytes(bitmap)
        assert load_bitmap() == bitmap
        source.unlink()
        assert load_bitmap() == bitmap
        (tmp_path / "exclusions" / records.bitmap_hash).write_bytes(bytes(1251))
