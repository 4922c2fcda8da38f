"""A follower's requests to the leader during its own shutdown."""

import asyncio

from aiohttp.test_utils import make_mocked_request

from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from tests.support.jobs import build_job


def test_closed_forwarder_reports_no_response(tmp_path):
    async def send_requests():
        run, url = RunSettings(job=build_job()), "http://127.0.0.1:0"
        forwarder = Forwarder(CoordinatorSettings(run=run, run_directory=tmp_path, host="", port=0))
        await forwarder.close()
        request = make_mocked_request("GET", "/v1/status")
        return await forwarder.forward(request, url), await forwarder.fetch(url)

    assert asyncio.run(send_requests()) == (None, b"")
