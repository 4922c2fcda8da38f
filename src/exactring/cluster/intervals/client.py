"""A machine's requests to the coordinator of an interval replay."""

import msgspec
from msgspec.structs import replace

from exactring.cluster.client import CoordinatorClient
from exactring.cluster.intervals import messages
from exactring.cluster.protocol import PROTOCOL_VERSION


class IntervalClient(CoordinatorClient):
    """A client of one URL. Its methods raise UnavailableError at once, and do not retry."""

    def send_report(self, report: messages.MachineReport) -> messages.Reply:
        body = msgspec.msgpack.encode(replace(report, protocol_version=PROTOCOL_VERSION))
        content = self._request(self.urls[0], "POST", messages.REPORT_PATH, body)
        return msgspec.msgpack.decode(content, type=messages.Reply)

    def read_task_input(self, task: messages.Task) -> messages.TaskInput:
        body = msgspec.msgpack.encode(task)
        content = self._request(self.urls[0], "POST", messages.INPUT_PATH, body)
        return msgspec.msgpack.decode(content, type=messages.TaskInput)

    def read_chunks(self, step: int, first_index: int) -> bytes:
        """Return up to CHUNKS_PER_REQUEST chunk states of the bundle, concatenated."""
        path = f"{messages.CHUNKS_PATH}?step={step}&first_index={first_index}"
        return self._request(self.urls[0], "GET", path)
