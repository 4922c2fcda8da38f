"""A machine's requests to the coordinator of an interval replay."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from exactring.cluster.client import Body, CoordinatorClient, UnavailableError
from exactring.cluster.protocol import PROTOCOL_VERSION
from exactring.replay.intervals import messages
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.version import VERSION


class IntervalClient(CoordinatorClient):
    """Its methods raise UnavailableError at once, and the next call tries the next URL."""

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
        return self._request_first_url("GET", path)

    def _request_first_url(self, method: str, path: str, body: bytes | None = None) -> bytes:
        urls = self.urls
        try:
            return self._request(urls[0], method, path, body)
        except UnavailableError:
            self._rotate_urls(urls)
            raise

    def _rotate_urls(self, urls: Sequence[str]) -> None:
        """Threads whose requests to urls[0] fail together all choose the same successor."""
        self.urls = (*urls[1:], urls[0])

    def _post_message(self, path: str, message: msgspec.Struct, reply_type: type[Body]) -> Body:
        urls = self.urls
        content = self._request_first_url("POST", path, msgspec.msgpack.encode(message))
        try:
            return msgspec.msgpack.decode(content, type=reply_type)
        except DECODE_ERRORS as error:
            self._rotate_urls(urls)
            raise UnavailableError(f"{urls[0]}{path}: malformed reply: {error}") from error
