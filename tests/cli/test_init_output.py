"""`init` never replaces a file."""

import pyarrow as pa
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.tuning.job_writer import write_job_file
from tests.support.tables import build_loan_columns


def test_job_file_that_appears_during_the_trials_stays(tmp_path):
    api.prepare(pa.table(build_loan_columns(300)), tmp_path / "dataset", label="default")
    path = tmp_path / "jobs" / "job.toml"
    path.parent.mkdir()
    with pytest.raises(InputError, match="exists"):
        write_job_file(tmp_path / "dataset", path, 1, lambda *_: path.write_text("steps = 7"))
    assert {item: item.read_text() for item in path.parent.iterdir()} == {path: "steps = 7"}
