import pytest

from tests.support.tables import Preparer


@pytest.fixture
def preparer(tmp_path):
    return Preparer(tmp_path)


@pytest.fixture
def use_small_buffers(monkeypatch):
    """Make small tables take the paths of large ones: many chunks, thinning, spills, deep trees."""
    for name, value in {
        "ingest.tables.csv.blocks.BLOCK_BYTES": 3000,
        "ingest.tables.csv.reader.HEAD_BYTES": 500,
        "ingest.tables.csv.reader._SAMPLE_BYTES": 800,
        "ingest.tables.csv.reader._MIN_SPLIT_FACTOR": 3,
        "ingest.tables.arrow_reader.CHUNK_ROW_COUNT": 97,
        "ingest.fitting.quantiles.MAX_SAMPLE_SIZE": 100,
        "ingest.fitting.vocabularies.key_counts.MAX_PENDING_KEY_COUNT": 150,
        "ingest.fitting.records_file._MIN_SEALED_BYTES": 2000,
        "ingest.fitting.schema.INFERENCE_ROW_COUNT": 120,
        "datasets.pages.MAX_GROUP_COUNT": 3,
        "datasets.pages.MAX_PAGE_BYTES": 64,
    }.items():
        monkeypatch.setattr(f"exactring.{name}", value)
