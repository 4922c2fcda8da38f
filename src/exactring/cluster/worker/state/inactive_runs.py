"""A worker's part in restoring the lost copies of unexported inactive runs."""

import logging

from exactring.cluster import protocol
from exactring.cluster.machine.handover.attempts import summarize_attempt
from exactring.cluster.machine.handover.sender import InactiveRunSender
from exactring.cluster.worker.resources import Resources, Send

_logger = logging.getLogger(__name__)


def restore_copies(resources: Resources, request: protocol.RestoreCopies, send: Send) -> None:
    sender = InactiveRunSender(resources.settings.data_directory, resources.tls)
    timeout_s = resources.failure_timeout_s
    result = sender.confirm_copies(request.peers, timeout_s, request.reserve)
    if not result.is_complete:
        _logger.warning("an unexported run lacks copies: %s", summarize_attempt(result).shortfall)
    send(protocol.CopiesRestored(request.number, result.is_complete))
