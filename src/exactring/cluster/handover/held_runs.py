"""The runs of a data directory, current and inactive, as both sides of a handover see them."""

from collections.abc import Callable
from pathlib import Path

import msgspec

from exactring.cluster.disk.blobs import DamagedHistoryError
from exactring.cluster.disk.history import HistoryStore
from exactring.cluster.disk.inactive_runs import is_run_exported, list_run_directories
from exactring.cluster.network.handover_messages import RunKey, RunListing
from exactring.cluster.protocol import DepartedVoter
from exactring.decoding import DECODE_ERRORS
from exactring.files import write_durably

# Like every file that the state does not name, the run's next publication deletes it.
_DEPARTED_VOTERS_PATH = "history/departed-voters.json"


def map_run_directories(directory: Path) -> dict[Path, RunKey]:
    """Return the current run first. A failed read raises OSError."""
    runs = {}
    for path in (directory, *list_run_directories(directory)):
        store = HistoryStore(path)
        try:
            record, settings_hash = store.read_stored_record(), store.read_settings_hash()
        except DamagedHistoryError:
            continue
        if record:
            runs[path] = RunKey(record.settings_hash, record.run_id, path == directory)
        elif settings_hash:
            runs[path] = RunKey(settings_hash, None, path == directory)
    return runs


def find_run_directory(directory: Path, run: RunKey) -> Path | None:
    """Return where directory stores the run that another machine knows as run."""
    runs = map_run_directories(directory)
    for path, key in runs.items():
        has_same_id = None in (key.run_id, run.run_id) or key.run_id == run.run_id
        if key.settings_hash == run.settings_hash and has_same_id:
            return path
    return directory if run.is_current and directory not in runs else None


def summarize_run(path: Path) -> RunListing:
    """Return the listing without its chunks."""
    store = HistoryStore(path)
    stored, published = store.read_stored_record(), store.read_published_record()
    stored_order = stored.order if stored else (0, 0)
    if published is None:
        return RunListing(stored_order)
    return RunListing(stored_order, published.order, published.retention, is_run_exported(path))


def read_departed_voters(path: Path) -> tuple[DepartedVoter, ...]:
    try:
        content = (path / _DEPARTED_VOTERS_PATH).read_bytes()
        return msgspec.json.decode(content, type=tuple[DepartedVoter, ...])
    except (FileNotFoundError, *DECODE_ERRORS):  # a leader then waits for those voters
        return ()


def write_departed_voters(path: Path, voters: tuple[DepartedVoter, ...]) -> None:
    if voters != read_departed_voters(path):
        write_durably(path / _DEPARTED_VOTERS_PATH, msgspec.json.encode(voters))


def restore_returned_voters(directory: Path, has_returned: Callable[[str], bool]) -> None:
    """Give machines that run again their votes back. has_returned takes a current disk id."""
    for path in map_run_directories(directory):
        voters = read_departed_voters(path)
        write_departed_voters(path, tuple(v for v in voters if not has_returned(v.current_disk_id)))
