"""Which run directories may report the end of a ring replay whose store they share."""

import asyncio
from contextlib import suppress

import msgspec

from exactring.cluster.coordinator.storage import CoordinatorStorage
from exactring.cluster.settings import CoordinatorSettings
from exactring.datasets.regular_files import InvalidFileError, read_regular_file
from exactring.storage.commit_record import CommitRecord
from exactring.storage.directories.run_directory import FOLLOWED_JOB_FILE, REPLAY_RESULT_FILE
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import find_file


class StoredResult(msgspec.Struct):
    verdict: str
    message: str
    saved_step: int | None
    bundle_hash: str | None = None


async def find_participation_problem(
    settings: CoordinatorSettings, storage: CoordinatorStorage, record: CommitRecord
) -> str | None:
    """Return None if this directory has led, followed or concluded the ended replay of record."""
    mirrored = await storage.read_mirror_record()
    has_followed = await asyncio.to_thread(find_file, settings.run_directory / FOLLOWED_JOB_FILE)
    has_led = mirrored is not None and mirrored.run_id == record.run_id
    result = await asyncio.to_thread(read_own_result, settings, record)
    if has_followed or has_led or result:
        return None
    return (
        f"--store has a replay of this bundle that has ended at step {record.step}, and --run-dir "
        f"{settings.run_directory} took no part in it; its result is in the directory of its "
        "leader. To replay again, use another --store or name in it, and empty data directories"
    )


def read_own_result(settings: CoordinatorSettings, record: CommitRecord) -> StoredResult | None:
    """Return this directory's result if it is of the bundle, and of the step of record."""
    bundle, path = settings.run.replayed_bundle, settings.run_directory / REPLAY_RESULT_FILE
    with suppress(FileNotFoundError, InvalidFileError, *DECODE_ERRORS):
        result = msgspec.json.decode(read_regular_file(path), type=StoredResult)
        if bundle and (result.bundle_hash, result.saved_step) == (bundle.bundle_hash, record.step):
            return result
    return None
