"""An output file that is a mount point, which a rename cannot replace."""

import errno
import os

import pyarrow as pa
import pytest
from typer.testing import CliRunner

from exactring import api
from exactring.cli.main import app
from exactring.errors import InputError
from exactring.saved_state.outputs import write_output_file
from exactring.system.files import write_durably
from tests.support.tables import build_loan_columns, format_csv


@pytest.fixture(autouse=True)
def mock_mount_point(monkeypatch):
    def replace_mount_point(source, target, replace=os.replace):
        if os.path.basename(target) == "scores.csv":
            raise OSError(errno.EBUSY, os.strerror(errno.EBUSY))
        replace(source, target)

    monkeypatch.setattr(os, "replace", replace_mount_point)


def test_predict_writes_to_a_bind_mounted_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "loans.csv").write_text(format_csv(columns := build_loan_columns(500)))
    (tmp_path / "job.toml").write_text(
        'steps = 2\nglobal_batch_size = 64\ndata.path = "dataset"\nmodel.hidden_sizes = [8]\n'
    )
    api.prepare(pa.table(columns), "dataset", label="default")
    api.train("job.toml", "run")
    (output := tmp_path / "scores.csv").touch()

    arguments = ["predict", "run", "loans.csv", "--output", output.name]
    CliRunner().invoke(app, arguments, catch_exceptions=False)
    assert len(output.read_text().splitlines()) == 501


@pytest.mark.parametrize("byte_count", [0, 10, 4096, 100_000])
def test_mounted_file_changes_only_once_the_output_is_complete(tmp_path, byte_count):
    (output := tmp_path / "scores.csv").write_bytes(old := b"old\n" * 2000)
    with write_output_file(output) as file:
        file.write(expected := os.urandom(byte_count))
        assert output.read_bytes() == old
    assert output.read_bytes() == expected and list(tmp_path.iterdir()) == [output]
    with pytest.raises(OSError, match="busy"):  # the state of a run is never written in place
        write_durably(output, b"")


def test_interrupted_copy_leaves_no_header(tmp_path, monkeypatch):
    def copy_part(reader, writer):
        is_output = os.path.samefile(writer.name, output)
        writer.write(reader.read(100 if is_output else -1))
        if is_output:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr("shutil.copyfileobj", copy_part)
    (output := tmp_path / "scores.csv").write_text("probability\n0.1\n")
    with pytest.raises(InputError, match="No space"), write_output_file(output) as file:
        file.write(b"probability\n" + b"0.5\n" * 5000)
    assert output.read_bytes()[:4096] == bytes(4096)
