"""Making a dataset appear complete or not at all, without overwriting anything else."""

import re
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from exactring.data.manifest import MANIFEST_NAME
from exactring.errors import InputError
from exactring.files import stage_directory, sync_directory
from exactring.object_store import S3Path

_DATASET_FILE_NAME = re.compile(
    r"(records|index)\.bin|(vocabulary|keys)-\d+\.txt|(notation|lineage|distributions)\.json"
    r"|exclusions\.json|excluded-[0-9a-f]{64}\.bin"
)


@contextmanager
def stage_dataset(output: Path) -> Iterator[Path]:
    """Yield a local directory whose files become output if no exception is raised.

    If output holds the same dataset, its files, which may be damaged, are replaced.
    """
    target = output.resolve()
    try:
        if not (target / MANIFEST_NAME).is_file() and _has_other_content(target):
            raise InputError(f"--output {output} exists and is not a dataset")
        if isinstance(target, S3Path):
            with tempfile.TemporaryDirectory(prefix="exactring-") as name:
                yield Path(name)
                if not _check_existing_dataset(output, Path(name)):
                    target.delete_leftovers(Path(name), _DATASET_FILE_NAME)
                target.upload_directory(Path(name), MANIFEST_NAME)
            return
        with stage_directory(target) as staging:
            yield staging
            if _check_existing_dataset(output, staging):
                for path in list(staging.iterdir()):
                    path.replace(target / path.name)
            else:
                staging.rename(target)
            sync_directory(target)
            sync_directory(target.parent)
    except OSError as error:
        raise InputError(f"cannot write --output {output}: {error}") from error


def _has_other_content(target: Path) -> bool:
    """An interrupted upload leaves files of a dataset without its manifest."""
    if isinstance(target, S3Path):
        return not all(_DATASET_FILE_NAME.fullmatch(path.name) for path in target.iterdir())
    return any(target.iterdir()) if target.is_dir() else target.exists()


def _check_existing_dataset(output: Path, staging: Path) -> bool:
    """Return whether output holds a dataset. Raises InputError unless it is that of staging."""
    if not (output / MANIFEST_NAME).is_file():
        return False
    if (output / MANIFEST_NAME).read_bytes() != (staging / MANIFEST_NAME).read_bytes():
        raise InputError(
            f"--output {output} already holds another dataset, which a run may need; "
            "choose another path, or delete it"
        )
    return True
