"""A model scores its own training files, whatever `prepare` excluded from them."""

import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from exactring.saved_state.checksums import write_checksums
from tests.audit.test_rebuild import build_bundle, build_rows, write_rows


def build_homes(number, *homes):
    return build_rows(number).append_column("home", pa.array(homes * (40 // len(homes))))


@pytest.mark.parametrize("has_histograms", [True, False])
def test_training_files_are_scored_and_other_files_refused(tmp_path, caplog, has_histograms):
    tables = [build_homes(0, "RENT", "OWN", "MORTGAGE", "OWN"), build_homes(1, "OWN")]
    sources = [write_rows(tmp_path / f"{index}.csv", item) for index, item in enumerate(tables)]
    filters = [ColumnFilter(column="home", values=["OWN"])]
    bundle = build_bundle(tmp_path, sources, keys=["id"], excluded_filters=filters)
    if not has_histograms:
        (bundle / "preprocessing/distributions.json").unlink()
        write_checksums(bundle)
    with api.load_model(bundle) as model:
        expected = model.predict(pa.concat_tables(tables), allow_unknown=["home"]).tolist()
        caplog.clear()
        assert model.predict(sources).tolist() == expected
        assert model.predict(sources[1]).tolist() == expected[40:]
        assert caplog.text.count("unknown keys") == 2
        renamed = [build_homes(0, "Rent", "OWN", "MORTGAGE", "OWN"), tables[1]]
        for inputs in renamed, [write_rows(sources[0], renamed[0]), sources[1]]:
            with pytest.raises(InputError, match="unknown keys"):
                model.predict(inputs)
