"""The files of a run directory: their names, cluster.json and the event log."""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from exactring.object_store import is_directory
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import list_directory, open_output
from exactring.transport.sockets import trust_server_user

CLUSTER_FILE = "cluster.json"
EVENTS_FILE = "events.jsonl"
INTERVALS_FILE = "intervals.msgpack"
LOG_FILE = "log.jsonl"
REPLAY_RESULT_FILE = "replay-result.json"
FOLLOWED_JOB_FILE = "followed-job.json"
STORE_FILE = "store.sqlite"
COORDINATOR_DIRECTORY = "coordinator"
MACHINES_DIRECTORY = "machines"


class ProcessInfo(Struct, frozen=True):
    role: Literal["coordinator", "worker"]
    pid: int
    machine: str | None
    data_dir: str


class ClusterInfo(Struct, frozen=True):
    """The content of cluster.json."""

    url: str
    processes: list[ProcessInfo]
    credentials: str | None = None  # the directory, so that local commands need no option


def write_cluster_info(directory: Path, info: ClusterInfo) -> None:
    """Replace cluster.json atomically. It describes live processes, so it needs no fsync."""
    temporary_path = directory / f".{CLUSTER_FILE}.new"
    with open_output(temporary_path, "wb") as file:
        file.write(msgspec.json.encode(info))
    temporary_path.replace(directory / CLUSTER_FILE)


def read_cluster_info(directory: Path) -> ClusterInfo | None:
    """The user has named directory, so from now on the listeners of its writer are trusted."""
    try:
        trust_server_user((directory / CLUSTER_FILE).stat().st_uid)
        return msgspec.json.decode((directory / CLUSTER_FILE).read_bytes(), type=ClusterInfo)
    except (OSError, *DECODE_ERRORS):
        return None


def list_machine_directories(run_directory: Path) -> list[Path]:
    return [
        path for path in list_directory(run_directory / MACHINES_DIRECTORY) if is_directory(path)
    ]


def is_local_machine(directory: Path) -> bool:
    """Return whether directory is a data directory of `train` or of a local `replay`."""
    has_coordinator = is_directory(directory.parent.parent / COORDINATOR_DIRECTORY)
    return has_coordinator and directory.parent.name == MACHINES_DIRECTORY


def read_event_log(directory: Path) -> bytes:
    """Return the complete lines of a coordinator's event log."""
    try:
        content = (directory / EVENTS_FILE).read_bytes()
    except FileNotFoundError:
        return b""
    return content[: content.rfind(b"\n") + 1]
