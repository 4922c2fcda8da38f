import pytest

from tests.support.tables import Preparer


@pytest.fixture
def preparer(tmp_path):
    return Preparer(tmp_path)


@pytest.fixture
def use_small_buffers(monkeypatch):
    """Make small tables take the paths of large ones: many chunks, thinning, spills, deep trees."""
    for name, value in {
        "tables.csv_blocks.BLOCK_BYTES": 3000,
        "tables.csv_reader.HEAD_BYTES": 500,
        "tables.arrow_reader.CHUNK_ROW_COUNT": 97,
        "fitting.quantiles.MAX_SAMPLE_SIZE": 100,
        "fitting.key_counts.MAX_PENDING_KEY_COUNT": 150,
        "fitting.writer._MIN_SEALED_BYTES": 2000,
        "fitting.schema.INFERENCE_ROW_COUNT": 120,
        "pages.MAX_GROUP_COUNT": 3,
        "pages.MAX_PAGE_BYTES": 64,
    }.items():
        monkeypatch.setattr(f"exactring.data.{name}", value)
