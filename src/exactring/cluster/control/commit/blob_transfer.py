"""Moving a run's blobs between the coordinator's store and the voters, one part per request."""

from collections.abc import Collection, Iterable

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.events import BlobsLoaded, LoadBlobs
from exactring.cluster.control.roster import Machine, Roster
from exactring.storage.blob_store import PART_BYTES
from exactring.storage.commit_record import History, MachineId, list_revision_blobs

# A list of keys can have gigabytes, and publication waits for its transfer.
LIST_COPY_COUNT = 3


def list_required_blobs(voter: MachineId, history: History, roster: Roster) -> list[str]:
    """Return the blobs that voter must have before it stores the record of history."""
    record, hashes = history.record, list_revision_blobs(history.record, history.job)

    def get_rank(member: MachineId) -> tuple[bool, bool, MachineId]:
        state = machine.state if (machine := roster.find_machine(member)) else None
        has_lists = state is not None and set(record.exclusion_hashes) <= set(state.file_hashes)
        return not has_lists, state is None, member

    if (
        not record.exclusion_hashes
        or voter in sorted(record.members, key=get_rank)[:LIST_COPY_COUNT]
    ):
        return hashes
    return [item for item in hashes if item not in record.exclusion_hashes]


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
        return not self._is_loading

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
