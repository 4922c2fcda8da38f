"""The binding of a run directory, and of its run, to one bundle and one --from-step."""

from pathlib import Path

import msgspec

from exactring.errors import InputError
from exactring.object_store import is_present
from exactring.saved_state.bundle import Bundle
from exactring.system.files import create_directory, write_durably

REPLAY_MARKER_NAME = "replay.json"


def format_replay_id(bundle_hash: str, from_step: int) -> str:
    """Name the replay of a bundle. One that an earlier release began has the chain hash instead."""
    return f"{bundle_hash} {from_step}"


def reserve_replay_directory(run_directory: Path, bundle: Bundle, from_step: int) -> str:
    """Return the replay id. Every step saved in run_directory was recomputed by that replay."""
    path, summary = run_directory / REPLAY_MARKER_NAME, bundle.summary
    fields = {
        "chain_hash": summary.chain_hash,
        "from_step": from_step,
        "origin": [item for item in summary.checkpoints if item.step == from_step > 0],
    }
    marker = msgspec.json.encode(fields | {"bundle_hash": bundle.compute_hash()})
    try:
        if not is_present(path):
            create_directory(run_directory)
            names = {item.name for item in run_directory.iterdir()} - {"lost+found"}
            if any(not name.startswith(".") for name in names):
                raise InputError(
                    f"{run_directory} is neither empty nor an earlier replay; use a new --run-dir"
                )
            write_durably(path, marker)
        stored = path.read_bytes()
    except OSError as error:
        raise InputError(f"cannot use --run-dir {run_directory}: {error}") from error
    if stored == msgspec.json.encode(fields):
        return format_replay_id(summary.chain_hash, from_step)
    if stored != marker:
        raise InputError(
            f"{run_directory} holds a replay of another bundle or --from-step; use a new --run-dir"
        )
    return format_replay_id(bundle.compute_hash(), from_step)
