"""The reader holds few decoded Parquet chunks, however many workers there are."""

from concurrent.futures import Future

import pyarrow as pa
import pyarrow.parquet as pq

from exactring.compat.readers.table_reader import TableReader
from exactring.engines.parallel import OrderedPool
from exactring.ingest.options import Dialect
from exactring.ingest.sources.listing import list_sources
from exactring.ingest.sources.request import ReadRequest


def test_parquet_read_ahead_is_a_quarter_of_the_workers(tmp_path, monkeypatch):
    monkeypatch.setattr("exactring.ingest.sources.arrow_reader.CHUNK_ROW_COUNT", 10)
    monkeypatch.setattr(Future, "done", lambda _: False)  # as if decoding were slow
    pq.write_table(pa.table({"x": range(400)}), path := tmp_path / "a.parquet", row_group_size=10)
    request = ReadRequest(
        required_columns=["x"], ignored_columns=None, label=None, dialect=Dialect(), warn=print
    )
    with OrderedPool(16) as pool:
        submit, futures = pool._executor.submit, []

        def record_task(*arguments):
            futures.append(submit(*arguments))
            return futures[-1]

        monkeypatch.setattr(pool._executor, "submit", record_task)
        chunks = TableReader(list_sources(path, print), request, pool).read_chunks()
        pending_counts = [len(futures) - count for count, _ in enumerate(chunks, start=1)]
    assert (len(pending_counts), max(pending_counts)) == (40, 4)
