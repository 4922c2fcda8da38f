"""A bundle's lineage has the digests of a job's excluded values twice: in items and job_items."""

import os

import msgspec
import pytest

from exactring.audit.lineage import Lineage
from exactring.audit.verify import verify_bundle
from exactring.datasets.stored_exclusions import (
    DIGEST_TYPE,
    MAX_DIGEST_COUNT,
    StoredExclusion,
    StoredExclusions,
    read_bundle_exclusions,
)
from exactring.saved_state.checksums import write_checksums


@pytest.mark.slow
def test_lineage_with_max_digest_count_job_values_is_read(bundle):
    path, digests = bundle / "lineage.json", os.urandom(MAX_DIGEST_COUNT * DIGEST_TYPE.itemsize)
    items = (StoredExclusion(column="id", kind="rows", digests=digests),)
    exclusions = StoredExclusions(items=items, job_items=items)
    lineage = msgspec.json.decode(path.read_bytes(), type=Lineage)
    try:
        path.write_bytes(
            msgspec.json.encode(msgspec.structs.replace(lineage, exclusions=exclusions))
        )
        write_checksums(bundle)
        assert verify_bundle(bundle).step == 12
        assert read_bundle_exclusions(bundle) == exclusions
    finally:
        path.unlink()  # pytest retains its temporary directories, and the file has 427 MB
