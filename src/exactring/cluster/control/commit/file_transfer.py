"""Moving the files of a job revision between the leader and the voters, one part per request."""

from collections.abc import Mapping

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine, Roster
from exactring.storage.commit_record import History, MachineId, hash_content, list_revision_files


def build_store_request(
    state: protocol.MachineState, files: Mapping[str, bytes]
) -> protocol.StoreFilePart | None:
    """Return the next part of files, which are by hash, that the machine with state lacks."""
    for file_hash, content in files.items():
        if file_hash not in state.file_hashes:
            offset = state.partial_file_sizes.get(file_hash, 0)
            offset = offset if offset <= len(content) else 0
            part = content[offset : offset + protocol.FILE_PART_BYTES]
            return protocol.StoreFilePart(file_hash, offset, part)
    return None


class FileLoader:
    """Collects the files of the stored revision that a new leader does not have itself."""

    def __init__(self, context: Context, roster: Roster) -> None:
        self._roster, run = roster, context.run
        own_files = {hash_content(item): item for item in (b"", run.lineage, run.excluded_values)}
        self.files = {**context.term.files, **run.paths.bitmaps, **own_files}
        self._source: Machine | None = None
        self._file_hash, self._content = "", bytearray()
        self._damaged_copies: set[tuple[MachineId, str]] = set()

    def load_files(self, history: History) -> bool:
        """Request the next part, or return True if no machine has a file that is still missing."""
        source = self._source
        if source and source.pending_request_worker and self._roster.is_usable(source):
            return False
        for file_hash in list_revision_files(history.record, history.job):
            if file_hash in self.files or not (sources := self._list_sources(file_hash)):
                continue
            if file_hash != self._file_hash or self._source not in sources:
                self._source = next((m for m in sources if not m.pending_request_worker), None)
                self._file_hash, self._content = file_hash, bytearray()
            if self._source:
                request = protocol.ReadFilePart(file_hash, len(self._content))
                self._roster.request(self._source, request)
            return False
        return True

    def receive_part(self, machine: Machine, part: protocol.FilePart) -> None:
        if machine is not self._source:
            return
        self._content += part.content
        if len(part.content) < protocol.FILE_PART_BYTES:
            if hash_content(content := bytes(self._content)) == self._file_hash:
                self.files[self._file_hash] = content
            else:
                self._damaged_copies.add((machine.id, self._file_hash))
            self._source, self._content = None, bytearray()

    def _list_sources(self, file_hash: str) -> list[Machine]:
        return [
            machine
            for machine in self._roster.list_usable()
            if machine.state
            and file_hash in machine.state.file_hashes
            and (machine.id, file_hash) not in self._damaged_copies
        ]
