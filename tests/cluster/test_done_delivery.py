"""The coordinator's wait for the workers to acknowledge the end of the job."""

import asyncio
from types import SimpleNamespace

import pytest

from exactring.cluster import protocol
from exactring.cluster.coordinator import done_delivery
from tests.support.cluster.done_delivery import HELLO

HEARTBEAT, RECEIVED = protocol.Heartbeat(0.0), protocol.DoneReceived()


@pytest.mark.parametrize(
    ("messages", "expected_exit_s", "expected_ids"),
    [
        pytest.param({0: (1, HELLO), 103: (1, RECEIVED)}, 100, [1], id="lost long ago"),
        pytest.param({90: (1, HELLO), 103: (1, RECEIVED)}, 103, [1], id="busy"),
        pytest.param({90: (1, HELLO), 91: (1, None)}, 151, [], id="lost"),
        pytest.param({90: (1, HELLO), 91: (1, protocol.Leaving())}, 100, [1], id="leaving"),
        pytest.param({90: (1, HELLO), 150: (1, HEARTBEAT)}, 160, [1], id="never answers"),
        pytest.param(
            {90: (1, HELLO), 91: (1, None), 120: (2, HELLO), 121: (2, RECEIVED)},
            121,
            [2],
            id="reconnects",
        ),
        pytest.param({99: (1, HELLO), 101: (1, RECEIVED)}, 104, [1], id="others may be joining"),
    ],
)
def test_exit_time_of_a_job_that_ends_at_100_s(
    monkeypatch, messages, expected_exit_s, expected_ids
):
    clock, notified_ids = SimpleNamespace(now_s=0), []
    monkeypatch.setattr(done_delivery, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    delivery = done_delivery.DoneDelivery(10, lambda index, _: notified_ids.append(index))

    def deliver_due_message():
        if clock.now_s in messages:
            connection_id, message = messages[clock.now_s]
            delivery.observe_message(connection_id, message)
            if message is None:
                delivery.remove_connection(connection_id)

    async def advance_clock(_=None):
        clock.now_s += 1
        deliver_due_message()

    async def run_job():
        deliver_due_message()
        while clock.now_s < 100:
            await advance_clock()
        await delivery.deliver_done(protocol.Done(0), lambda: False)

    monkeypatch.setattr(done_delivery, "asyncio", SimpleNamespace(sleep=advance_clock))
    asyncio.run(run_job())
    assert (clock.now_s, notified_ids) == (expected_exit_s, expected_ids)
