"""A machine's requests to the coordinator of an interval replay."""

import msgspec
from msgspec.structs import replace

from exactring.cluster.client import Body, CoordinatorClient, UnavailableError
from exactring.cluster.protocol import PROTOCOL_VERSION
from exactring.replay.intervals import messages
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.version import VERSION


class IntervalClient(CoordinatorClient):
    """A client of one URL. Its methods raise UnavailableError at once, and do not retry."""

    def send_report(self, report: messages.MachineReport) -> messages.Reply:
        report = replace(report, protocol_version=PROTOCOL_VERSION, version=VERSION)
        return self._post_message(messages.REPORT_PATH, report, messages.Reply)

    def send_peer_report(self, report: messages.PeerReport) -> messages.PeerReply:
        return self._post_message(messages.PEERS_PATH, report, messages.PeerReply)

    def read_task_input(self, task: messages.Task) -> messages.TaskInput:
        return self._post_message(messages.INPUT_PATH, task, messages.TaskInput)

    def read_chunks(self, step: int, first_index: int) -> bytes:
        """Return up to CHUNKS_PER_REQUEST chunk states of the bundle, concatenated."""
        path = f"{messages.CHUNKS_PATH}?step={step}&first_index={first_index}"
        return self._request(self.urls[0], "GET", path)

    def _post_message(self, path: str, message: msgspec.Struct, reply_type: type[Body]) -> Body:
        content = self._request(self.urls[0], "POST", path, msgspec.msgpack.encode(message))
        try:
            return msgspec.msgpack.decode(content, type=reply_type)
        except DECODE_ERRORS as error:
            raise UnavailableError(f"{self.urls[0]}{path}: malformed reply: {error}") from error
