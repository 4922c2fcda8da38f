"""The runs of a data directory, current and inactive, as both sides of a handover see them."""

from collections.abc import Container, Iterator
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.cluster.network.handover_messages import PeerListing, RunKey, RunListing
from exactring.cluster.replica import Replica
from exactring.storage.commit_record import CommitRecord, History, list_revision_blobs
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.storage.directories.machine_record import read_run_entry
from exactring.storage.directories.run_paths import list_run_directories
from exactring.storage.directories.stored_runs import is_run_exported
from exactring.system.files import list_directory


def map_run_directories(directory: Path, run_id: str | None = None) -> dict[Path, RunKey]:
    """Return the current run first. A failed read raises OSError, if it may be of run_id."""
    runs = {}
    for path in (directory, *list_run_directories(directory)):
        try:
            if run := _read_run_key(path, is_current=path == directory):
                runs[path] = run
        except DamagedHistoryError:
            continue
        except OSError:
            if run_id is None or path == directory or _get_named_id(path) in (run_id, "unknown"):
                raise
    return runs


def _read_run_key(path: Path, is_current: bool) -> RunKey | None:
    store = Replica(path)
    if record := store.read_records()[0]:
        return RunKey(record.settings_hash, record.run_id, is_current)
    if settings_hash := store.read_settings_hash():
        return RunKey(settings_hash, _read_run_id(path, settings_hash), is_current)
    return None


def _get_named_id(path: Path) -> str:
    return path.name.partition("-")[0]


def find_damaged_directory(directory: Path, run_id: str | None) -> Path | None:
    """Return an inactive directory of run_id that has chunks, but no history."""
    damaged = map_damaged_runs(directory, map_run_directories(directory, run_id), run_id)
    return next((path for path, run in damaged.items() if not run.is_current), None)


def map_damaged_runs(
    directory: Path, intact_paths: Container[Path], run_id: str | None = None
) -> dict[Path, RunKey]:
    """Return the runs that have chunks, but no history. An inactive run's name has its id.

    run_id selects one run.
    """
    runs = {
        path: RunKey(None, _get_named_id(path), is_current=False)
        for path in list_run_directories(directory)
    }
    runs[directory] = RunKey(None, _read_run_id(directory, None), is_current=True)
    return {
        path: run
        for path, run in runs.items()
        if path not in intact_paths
        and run_id in (None, run.run_id)
        and _has_lost_history(path)
        and any(copies != [] for copies in Replica(path).checkpoints.list_held_chunks().values())
    }


def _read_run_id(path: Path, settings_hash: str | None) -> str | None:
    summary = read_run_entry(path).summary
    return summary.run_id if summary and settings_hash in (None, summary.settings_hash) else None


def _has_lost_history(path: Path) -> bool:
    try:
        if _read_run_key(path, is_current=False):
            raise OSError(f"the history in {path} has changed since the runs were listed")
    except DamagedHistoryError:
        return True
    return any(list_directory(path, f"history.{reason}-*") for reason in ("damaged", "retired"))


def has_disk_id(directory: Path, disk_id: str) -> bool:
    """A peer may know this machine from a run that is inactive by now."""
    return disk_id in _read_disk_ids(directory)


def is_former_peer(directory: Path, listing: PeerListing) -> bool:
    """Return whether listing's machine has changed its coordinators since a leader listed both."""
    former = listing.former_disk_ids
    return bool(former) and not set(former).isdisjoint(_read_disk_ids(directory))


def _read_disk_ids(directory: Path) -> Iterator[str]:
    paths = [directory]
    with suppress(OSError):  # map_run_directories reports it
        paths += list_run_directories(directory)
    for path in paths:
        with suppress(OSError):
            yield Replica(path).read_disk_id()


def find_run_directory(directory: Path, run: RunKey, expects_leader: bool) -> Path | None:
    """Return where directory stores the run that another machine knows as run.

    The next job may have equal settings, so a run with an id matches no other inactive one.
    Without an id, the other machine has no record, and so offers only chunks.
    """
    runs = map_run_directories(directory, run.run_id)
    for path, key in runs.items():
        has_same_id = run.run_id is not None and key.run_id == run.run_id
        if has_same_id and run.settings_hash in (None, key.settings_hash):
            return path
    for path, key in runs.items():
        if run.run_id is None:
            may_match = run.is_current or not key.is_current
        else:  # a joiner that has no record yet
            may_match = key.run_id is None and run.is_current and key.is_current
        if may_match and key.settings_hash == run.settings_hash:
            return path
    return directory if run.is_current and expects_leader and directory not in runs else None


def read_retired_disk_ids(path: Path) -> tuple[str, ...]:
    with suppress(OSError):  # summarize_run reports it
        if record := Replica(path).read_stored_record():
            return record.retired_disk_ids
    return ()


def list_intact_files(store: Replica, history: History) -> list[str]:
    """Return the hashes of the manifests and blobs of history that store can read."""
    blob_hashes = set(list_revision_blobs(history.record, history.job))
    return [*history.manifests, *blob_hashes.intersection(store.blobs.list_intact_hashes())]


def list_offered_files(store: Replica, record: CommitRecord) -> frozenset[str]:
    """Return the hashes of record's manifests and of the blobs that are not absent or damaged.

    A file whose read fails may be the only copy, so the receivers must have it.
    """
    hashes = store.blobs.list_undamaged_hashes()
    for item in record.checkpoints:
        with suppress(OSError):
            if not _has_manifest(store, item.step, item.manifest_hash):
                continue
        hashes.append(item.manifest_hash)
    return frozenset(hashes)


def _has_manifest(store: Replica, step: int, manifest_hash: str) -> bool:
    try:
        return store.checkpoints.read_manifest_or_raise(step, manifest_hash) is not None
    except (FileNotFoundError, NotADirectoryError):
        return False


def summarize_run(path: Path) -> RunListing:
    """Return the listing without its chunks."""
    store = Replica(path)
    stored, published = store.read_records()
    listing = RunListing(
        stored_order=stored.order if stored else (0, 0),
        disk_id=store.read_disk_id(),
        promise=store.read_promise(),
    )
    if published is None:
        return listing
    return replace(
        listing,
        published_order=published.order,
        retention=published.retention,
        is_exported=is_run_exported(path),
        blob_hashes=store.blobs.list_stored_hashes(),
    )
