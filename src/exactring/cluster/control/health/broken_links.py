"""Deciding, from the links that workers report as silent, between a detour and a quarantine.

One broken link does not say which end is at fault, and usually neither is, so it gets a detour
through a third machine. A machine that two broken links have in common is quarantined.
"""

import heapq
from collections import Counter, defaultdict
from dataclasses import dataclass

from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.roster import Roster, SpareCapacity, Worker
from exactring.cluster.protocol import Detour, Member

DETOUR_LIFETIME = 64  # failure timeouts; the first generation after that tries the direct link
MAX_RELAY_COUNT = 2  # that a link tries before one of its ends is quarantined
_MAX_NAMED_PEERS = 8

Link = tuple[str, str]  # machine names, sorted


@dataclass
class _BrokenLink:
    failure_count: int
    failed_at_s: float


class BrokenLinks:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._reports: list[tuple[Worker, Worker, bool]] = []
        self._detoured: dict[Link, _BrokenLink] = {}

    def record_silence(self, worker: Worker, peer: Worker, has_failed: bool) -> None:
        """has_failed is false for a link that was only about to time out: it is evidence alone."""
        self._reports.append((worker, peer, has_failed))

    def resolve_reports(self) -> bool:
        """Avoid each failed link from now on; return whether any machine was quarantined.

        Call it when every worker has answered the survey, is a suspect or has timed out: a link to
        a silent worker was not broken.
        """
        if not self._reports:
            return False
        self._expire_detours()
        failed, peers, accusations = self._take_reports()
        for link in self._detoured:
            _add_link(peers, link)
        spare = self._roster.count_spare_capacity()
        quarantined = self._quarantine_common_ends(failed, peers, spare)
        for link in sorted(failed):
            if not quarantined.isdisjoint(link):
                continue
            failure_count = self._detoured[link].failure_count + 1 if link in self._detoured else 1
            self._detoured[link] = _BrokenLink(failure_count, self._context.now_s)
            if failure_count <= MAX_RELAY_COUNT and spare.machine_count > 0:
                self._context.log("link_rerouted", machines=list(link))
            elif failure_count > MAX_RELAY_COUNT:
                ends = sorted(link, key=lambda name: -accusations[name])
                name = next((end for end in ends if self._quarantine_end(end, peers, spare)), None)
                quarantined.update([name] if name else [])
        self._detoured = {k: v for k, v in self._detoured.items() if quarantined.isdisjoint(k)}
        return bool(quarantined)

    def plan_detours(self, members: list[Member]) -> tuple[Detour, ...]:
        """Choose a relay among members for each broken link; another one after each failure."""
        self._expire_detours()
        if not self._detoured:
            return ()
        ranks = {member.machine: rank for rank, member in enumerate(members)}
        links = [link for link in sorted(self._detoured) if ranks.keys() >= set(link)]
        ends = {name for link in links for name in link}
        relays = [rank for name, rank in ranks.items() if name not in ends]
        detours = []
        for index, link in enumerate(links):
            choices = relays or [rank for name, rank in ranks.items() if name not in link]
            if choices:  # from the end, because rank 0 has the most work
                position = -(index + self._detoured[link].failure_count) % len(choices)
                detours.append(Detour(link, choices[position]))
        return tuple(detours)

    def adopt_detours(self, detours: tuple[Detour, ...]) -> None:
        for detour in detours:
            self._detoured[detour.machines] = _BrokenLink(1, self._context.now_s)

    def _expire_detours(self) -> None:
        oldest_s = self._context.now_s - DETOUR_LIFETIME * self._context.timeout_s
        self._detoured = {k: v for k, v in self._detoured.items() if v.failed_at_s > oldest_s}

    def _take_reports(self) -> tuple[set[Link], defaultdict[str, set[str]], Counter[str]]:
        """Return the failed links, each machine's silent peers, and how often it was named."""
        roster, reports, self._reports = self._roster, self._reports, []
        failed: set[Link] = set()
        peers: defaultdict[str, set[str]] = defaultdict(set)
        accusations: Counter[str] = Counter()
        for worker, peer, has_failed in reports:
            if roster.is_responsive(worker) and roster.is_responsive(peer):
                left, right = roster.get_machine(worker), roster.get_machine(peer)
                if left is not right and roster.is_usable(left) and roster.is_usable(right):
                    link = min(left.id.name, right.id.name), max(left.id.name, right.id.name)
                    _add_link(peers, link)
                    accusations[right.id.name] += 1
                    failed.update([link] if has_failed else [])
        return failed, peers, accusations

    def _quarantine_common_ends(
        self, failed: set[Link], peers: dict[str, set[str]], spare: SpareCapacity
    ) -> set[str]:
        """Quarantine the ends of failed links that have two silent links or more, most first."""
        failed_peers: defaultdict[str, set[str]] = defaultdict(set)
        for link in failed:
            _add_link(failed_peers, link)
        queue = [(-len(peers[name]), name) for name in failed_peers]
        heapq.heapify(queue)
        quarantined: set[str] = set()
        while queue:
            negated_count, name = heapq.heappop(queue)
            if len(peers[name]) < 2 or failed_peers[name] <= quarantined:
                continue
            if len(peers[name]) != -negated_count:  # the count is out of date
                heapq.heappush(queue, (-len(peers[name]), name))
            elif self._quarantine_end(name, peers, spare):
                quarantined.add(name)
        return quarantined

    def _quarantine_end(self, name: str, peers: dict[str, set[str]], spare: SpareCapacity) -> bool:
        machine = self._roster.machines[name]
        names = sorted(peers[name])
        listed = ", ".join(names[:_MAX_NAMED_PEERS])
        rest = f" and {len(names) - _MAX_NAMED_PEERS} more" if names[_MAX_NAMED_PEERS:] else ""
        finding = Finding(machine.id, "broken_links", f"its link to {listed}{rest} is broken")
        if not self._roster.report_finding(finding, spare):
            return False
        for other in names:
            peers[other].discard(name)
        return True


def _add_link(peers: defaultdict[str, set[str]], link: Link) -> None:
    peers[link[0]].add(link[1])
    peers[link[1]].add(link[0])
