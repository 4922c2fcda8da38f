"""A replay whose object store dies during its first downloads, as for lack of memory."""

import pytest

from exactring import api
from exactring.audit.replay import replay_bundle
from tests.support.audit.rebuild import build_options, build_rows
from tests.support.bundles import train_and_export
from tests.support.s3_server import BUCKET, requires_s3

DROPPED_REQUEST_COUNT = 30  # each client gives up after 6 attempts, or fewer


@requires_s3
@pytest.mark.slow
@pytest.mark.parametrize("interval_count", [1, 2], ids=["ring", "intervals"])
def test_a_replay_waits_for_its_store(server, tmp_path, interval_count):
    dataset = f"s3://{BUCKET}/replay-outage-{interval_count}"
    api.prepare(build_rows(0), dataset, label=build_options())
    (job := tmp_path / "job.toml").write_text(
        f'steps = 4\nglobal_batch_size = 16\ndata.path = "{dataset}"\nmodel.hidden_sizes = [4]\n'
    )
    bundle, dropped = train_and_export(job, tmp_path, archive_interval=2).bundle, []

    def drop_requests(request):
        is_download = request.key.endswith("records.bin") and request.byte_count > 1
        if (dropped or is_download) and len(dropped) < DROPPED_REQUEST_COUNT:
            dropped.append(request)
            return "drop_request"
        return None

    server.inject_fault = drop_requests
    options = {"parallel_interval_count": interval_count, "thread_count": 1}
    assert replay_bundle(bundle, tmp_path / "replay", **options).verdict == "complete"
    assert len(dropped) >= DROPPED_REQUEST_COUNT
