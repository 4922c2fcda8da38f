"""Objects that answer HEAD but not GET: in an archive class, or without their decryption key."""

from contextlib import ExitStack

import pyarrow as pa
import pytest

from exactring import api
from exactring.cluster.worker.pages.store_access import StoreAccess
from exactring.object_store import StoreUnavailableError, parse_path
from tests.support.commands import start_coordinator, start_machine, wait_for_status
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import build_loan_columns

pytestmark = [requires_s3, pytest.mark.slow]
DATASET_URL = f"s3://{BUCKET}/dataset"


def refuse_records(request):
    is_refused = request.kind == "GET" and "records" in request.key
    return (403, "InvalidObjectState") if is_refused else None


@pytest.mark.timeout(240)
def test_status_names_the_error_and_the_job_continues_after_it(tmp_path, monkeypatch):
    with S3Server(tmp_path / "s3") as server, ExitStack() as stack:
        server.configure_clients(monkeypatch)
        result = api.prepare(pa.table(build_loan_columns(300)), DATASET_URL, label="default")
        server.inject_fault = refuse_records
        access = StoreAccess(tmp_path / "cache", parse_path(DATASET_URL), result.dataset_hash, None)
        with pytest.raises(StoreUnavailableError, match="InvalidObjectState"):
            access.check_store()
        job = tmp_path / "job.toml"
        job.write_text(
            f'steps = 5\nglobal_batch_size = 32\ndata.path = "{DATASET_URL}"\n'
            "model.hidden_sizes = [8]\n"
        )
        _, url = start_coordinator(stack, job, tmp_path / "run")
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        status = wait_for_status(url, lambda status: "InvalidObjectState" in (status.reason or ""))
        assert status.state == "paused"
        server.reset_faults()
        assert wait_for_status(url, lambda status: status.state == "finished").saved_step == 5
