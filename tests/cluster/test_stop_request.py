"""Which answers of POST /v1/stop may show the saved step."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from exactring.cluster.coordinator.http_api import HttpApi
from exactring.cluster.status import Status


@pytest.mark.parametrize(("published_sequence", "expected_step"), [(7, None), (8, 111)])
def test_stop_takes_only_a_later_proposal_as_a_confirmation(published_sequence, expected_step):
    """Record 7 is being recorded when the request arrives, and no voter confirms a read."""
    driver = Mock(record_count=6, has_ended=False, is_done=True)
    driver.leader.publisher.proposed_sequence = 7
    driver.get_status = lambda is_confirmed, answers_stop: Status(
        state="stopped", saved_step=111 if is_confirmed else None
    )
    driver.read = AsyncMock(side_effect=lambda build_answer: build_answer(driver.leader, False))

    def finish_recording(_event):
        driver.record_count = driver.leader.published.record.sequence = published_sequence

    driver.dispatch = finish_recording
    driver.check_backup = AsyncMock(return_value=True)
    candidate = SimpleNamespace(command_log=AsyncMock(), others=AsyncMock())
    api = HttpApi(Mock(), candidate, Mock(), Mock())
    response = asyncio.run(api._post_stop(Mock(), driver))
    assert msgspec.json.decode(response.body, type=Status).saved_step == expected_step
