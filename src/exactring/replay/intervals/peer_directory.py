"""The addresses at which the machines of an interval replay take over each other's stored runs."""

from exactring.cluster.control.copies.placement import sort_into_holder_order
from exactring.cluster.control.membership.peer_lists import (
    QUIET_PERIOD,
    compute_restart_wait_s,
    list_peer_offsets,
)
from exactring.cluster.protocol import Peer, Peers
from exactring.replay.intervals.messages import PeerReply, PeerReport

REPORT_INTERVAL_PER_MACHINE_S = 0.02


class PeerDirectory:
    def __init__(self, failure_timeout_s: float) -> None:
        self._timeout_s = failure_timeout_s
        self._complete_at_s = 0.0  # when every running machine has had time to report
        self._peers: dict[str, tuple[Peer, float]] = {}  # by name, with the next report's deadline

    def handle_report(self, report: PeerReport, now_s: float) -> PeerReply:
        name, timeout_s = report.peer.machine.name, self._timeout_s
        interval_s = max(QUIET_PERIOD * timeout_s, REPORT_INTERVAL_PER_MACHINE_S * len(self._peers))
        oldest_s = now_s - compute_restart_wait_s(timeout_s)
        self._peers = {key: item for key, item in self._peers.items() if item[1] > oldest_s}
        if not self._peers:  # the coordinator has started, or was paused or cut off for long
            self._complete_at_s = now_s + timeout_s
        self._peers[name] = report.peer, now_s + interval_s + timeout_s
        names = sort_into_holder_order(self._peers)
        index = names.index(name)
        items = [self._peers[names[index - offset]] for offset in list_peer_offsets(len(names))]
        peers = Peers([peer for peer, _ in items], timeout_s)
        if now_s < self._complete_at_s:  # a leaving machine reports again
            return PeerReply(None, interval_s)
        if report.is_leaving:
            del self._peers[name]
        return PeerReply(peers, interval_s)
