"""The generated table must follow what the reader asks of an Arrow table."""

import json
import sys

from benchmarks import prepare_stream
from exactring import api
from exactring.datasets.synthetic import SyntheticSource
from exactring.ingest.options import ColumnFilter, PrepareOptions
from exactring.ingest.sources import arrow_reader
from exactring.job.spec import SyntheticSpec


def test_the_stream_gives_the_dataset_of_its_table(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(arrow_reader, "CHUNK_BYTES", 20_000)
    arguments = "--rows", 3000, "--output", tmp_path / "stream", "--exclude", "A", "--workers", 2
    monkeypatch.setattr(sys, "argv", ["", *map(str, arguments)])
    prepare_stream.main()
    summary = json.loads(capsys.readouterr().out)

    spec = SyntheticSpec(
        record_count=3000, numeric_column_count=4, categorical_cardinalities=(50, 50_000)
    )
    table = prepare_stream.generate_rows(SyntheticSource(spec, 2), 0, 3000)
    filters = [ColumnFilter(column="servicer", values=["A"])]
    options = PrepareOptions(label="default", keys=["servicer"], excluded_filters=filters)
    expected = api.prepare(table, tmp_path / "table", label=options)
    assert summary["dataset_hash"] == expected.dataset_hash
    assert summary["included_count"] == 3000 - table["servicer"].to_pylist().count("A")
    assert 2800 < summary["included_count"] < 2950
