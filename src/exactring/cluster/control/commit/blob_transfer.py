"""Moving a run's blobs between the coordinator's store and the voters, one part per request."""

import itertools
import math
from collections.abc import Collection, Iterable, Sequence

from exactring.cluster import protocol
from exactring.cluster.control.commit.voters import map_domains
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.copies.zones import Domain
from exactring.cluster.control.events import BlobsLoaded, LoadBlobs
from exactring.cluster.control.roster import Machine, Roster
from exactring.storage.blob_store import PART_BYTES
from exactring.storage.commit_record import CommitRecord, History, MachineId, list_revision_blobs

LIST_COPY_COUNT = 3  # a list of keys can have gigabytes, so not every voter gets it
HOLDER_TIMEOUT_FACTOR = 12  # failure timeouts, for which a new leader waits for one that has it


def choose_list_holders(voters: Sequence[Machine], hashes: Sequence[str]) -> list[Machine]:
    """Return those of voters that have most of the lists, spread over the failure domains."""

    def count_stored_parts(machine: Machine) -> tuple[int, int]:
        state = machine.state
        assert state is not None
        part_count = sum(state.partial_part_counts.get(item, 0) for item in hashes)
        return sum(item in state.file_hashes for item in hashes), part_count

    domains, groups = map_domains(voters), dict[Domain, list[Machine]]()
    for machine in sorted(voters, key=count_stored_parts, reverse=True):
        groups.setdefault(domains[machine.id.name], []).append(machine)
    rows = itertools.zip_longest(*groups.values())
    return [machine for row in rows for machine in row if machine][:LIST_COPY_COUNT]


def has_durable_lists(voters: Sequence[Machine], hashes: Sequence[str]) -> bool:
    """Like a save, the lists of keys must be in two failure domains before a record names them."""
    domains = map_domains(voters)
    holders = (m for m in voters if m.state and set(hashes).issubset(m.state.file_hashes))
    required_count = min(MIN_HOLDER_COUNT, len(set(domains.values())))
    return len({domains[machine.id.name] for machine in holders}) >= required_count


def build_store_request(
    state: protocol.MachineState, hashes: Iterable[str]
) -> protocol.StoreFilePart | None:
    """Return the next part that the machine with state lacks. The server adds its content."""
    for blob_hash in hashes:
        if blob_hash not in state.file_hashes:
            return protocol.StoreFilePart(blob_hash, state.partial_part_counts.get(blob_hash, 0))
    return None


class BlobLoader:
    """Completes a new leader's store: from the machines, and then from the dataset and backups."""

    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self.loaded = BlobsLoaded(frozenset(), {})
        self._is_loading = self._has_searched_inputs = False
        self._hashes: tuple[str, ...] = ()
        self._document_hashes: tuple[str, ...] = ()
        self._source: Machine | None = None
        self._deadline_s = math.inf
        self._blob_hash, self._part_index = "", 0
        self._copied: set[tuple[MachineId, str]] = set()

    def load_blobs(self, history: History) -> bool:
        """Request the next part, or return True if no copy of a missing blob is left to try."""
        source, record = self._source, history.record
        if self._is_loading or (
            source and source.pending_request_worker and self._roster.is_usable(source)
        ):
            return False
        if (hashes := tuple(list_revision_blobs(record, history.job))) != self._hashes:
            self._hashes, self._has_searched_inputs = hashes, False
            documents = record.lineage_hash, record.values_hash
            self._document_hashes = tuple(item for item in hashes if item in documents)
            self._request_load()
            return False
        missing = [item for item in hashes if item not in self.loaded.intact_hashes]
        if self._request_part(missing):
            return False
        if missing and not self._has_searched_inputs:
            self._has_searched_inputs = True
            self._request_load(searches_inputs=True)
        return not (self._is_loading or self._awaits_holder(record, missing))

    def receive_part(self, machine: Machine, reply: protocol.FilePart) -> None:
        if machine is not self._source:
            return
        self._request_load(protocol.StoreFilePart(self._blob_hash, self._part_index, reply.content))
        self._part_index += 1
        if len(reply.content) < PART_BYTES:
            self._copied.add((machine.id, self._blob_hash))
            self._source = None

    def finish_loading(self, event: BlobsLoaded) -> None:
        self.loaded, self._is_loading, self._context.is_pass_due = event, False, True

    def _awaits_holder(self, record: CommitRecord, missing_hashes: Collection[str]) -> bool:
        """A quorum need not include a voter with the lists of keys."""
        usable = {machine.id for machine in self._roster.list_usable()}
        is_missing = any(item in missing_hashes for item in record.exclusion_hashes)
        if not is_missing or usable.issuperset(record.members):
            return False
        context = self._context
        timeout_s = HOLDER_TIMEOUT_FACTOR * context.timeout_s
        self._deadline_s = min(self._deadline_s, context.now_s + timeout_s)
        return context.now_s < self._deadline_s

    def _request_load(
        self, part: protocol.StoreFilePart | None = None, searches_inputs: bool = False
    ) -> None:
        self._is_loading = True
        action = LoadBlobs(self._hashes, self._document_hashes, part, searches_inputs)
        self._context.actions.append(action)

    def _request_part(self, missing_hashes: Collection[str]) -> bool:
        """Return whether a machine has one of missing_hashes."""
        for blob_hash in missing_hashes:
            if not (sources := self._list_sources(blob_hash)):
                continue
            if blob_hash != self._blob_hash or self._source not in sources:
                self._source = next((m for m in sources if not m.pending_request_worker), None)
                self._blob_hash, self._part_index = blob_hash, 0
            if self._source:
                request = protocol.ReadFilePart(blob_hash, self._part_index)
                self._roster.request(self._source, request)
            return True
        return False

    def _list_sources(self, blob_hash: str) -> list[Machine]:
        return [
            machine
            for machine in self._roster.list_usable()
            if machine.state
            and blob_hash in machine.state.file_hashes
            and (machine.id, blob_hash) not in self._copied
        ]
