"""Outputs never alter a bundle or an object, and may be mount points."""

import os
import subprocess

import pytest

from exactring import api
from exactring.audit.verify import verify_bundle
from exactring.errors import InputError
from exactring.object_store import parse_path
from tests.support.commands import COMMAND, run_command
from tests.support.ports import find_free_ports
from tests.support.s3_server import BUCKET, S3Server, requires_s3


@pytest.mark.parametrize(
    "command",
    [
        "prepare {source} --label default --output {bundle}/new",
        "rebuild {bundle} {source} --output {bundle}/checkpoints/new",
        "train {bundle} --run-dir {bundle}/new",
        "train {bundle} --run-dir {bundle}-run --backup {bundle}/new",
        "init {dataset} --trials 0 --output {bundle}/new.toml",
        "credentials --output {bundle}",
        "worker --coordinator http://127.0.0.1:{port} --data-dir {bundle}/new",
    ],
)
def test_no_command_writes_into_a_bundle(bundle, dataset, command):
    paths = {"bundle": bundle, "dataset": dataset, "source": dataset.with_suffix(".parquet")}
    result = run_command(
        *(word.format(port=find_free_ports(1)[0], **paths) for word in command.split()), exit_code=2
    )
    assert "inside the bundle" in result.stderr
    verify_bundle(bundle)


@requires_s3
def test_an_existing_object_is_not_an_empty_directory(bundle, holdout, tmp_path, monkeypatch):
    with S3Server(tmp_path / "store") as server:
        server.configure_clients(monkeypatch)
        parse_path(output := f"s3://{BUCKET}/taken").write_bytes(b"content")
        with pytest.raises(InputError, match="exists and is not"):
            api.export(bundle, output)
        with pytest.raises(InputError, match="exists and is not"):
            api.prepare(holdout, output, label="default")


@pytest.mark.parametrize("mount_options", ["-t tmpfs none", "--bind output"])
@pytest.mark.parametrize("is_bundle", [True, False])
def test_an_empty_mount_point_takes_an_output(
    loan_run, holdout, tmp_path, mount_options, is_bundle
):
    def run_in_mount(script):
        script = f"set -e; mount {mount_options} output; {script}"
        command = ["unshare", "--mount", "sh", "-c", script, "sh", *COMMAND]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    (tmp_path / "output").mkdir()
    if os.geteuid() != 0 or run_in_mount("true").returncode != 0:
        pytest.skip("mounting is not permitted")
    prepare = f'"$@" prepare {holdout} --label default --output output'
    export = f'"$@" export {loan_run.run_directory} --output output; "$@" verify output'
    script = export if is_bundle else f"{prepare}; {prepare}; test -f output/manifest.json"
    result = run_in_mount(f"mkdir output/lost+found; {script}; ls -A output")
    assert result.returncode == 0, result.stderr
    assert "partial" not in result.stdout
