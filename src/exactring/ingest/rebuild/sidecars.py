"""Whether the files that scoring reads, and the dataset hash omits, follow from the sources."""

from pathlib import Path

from exactring.datasets.bundle_files import BundleFiles
from exactring.datasets.package import read_bundle_package
from exactring.datasets.stored_distributions import DISTRIBUTIONS_NAME, read_distributions
from exactring.datasets.stored_schema import SCHEMA_NAME, read_schema
from exactring.errors import InputError
from exactring.ingest.rebuild.claims import Claims, FalseLineageError
from exactring.ingest.rebuild.pairing import Pairing


def compare_sidecars(claims: Claims, pairing: Pairing, directory: Path) -> list[str]:
    """Return a warning for each file of the rebuilt dataset in directory that differs.

    Raises FalseLineageError instead if the input has the bytes that the package was made from.
    """
    package = read_bundle_package(BundleFiles(claims.directory.parent))
    dataset_hash = claims.lineage.dataset_hash
    expected, actual = (_read_sidecars(x, dataset_hash) for x in (claims.directory, directory))
    names = [name for name in expected if expected[name] not in (None, actual[name])]
    # A run keeps its first package if its dataset is prepared again from other files.
    is_same_input = {item.record.sha256 for item in pairing} == {*package.training_files.hashes}
    if names and is_same_input and all(item.is_identical for item in pairing):
        raise FalseLineageError(
            f"the source files give another {names[0]} than the bundle has, so the model would "
            "read or check new rows differently"
        )
    return [
        f"these files give another {name} than the bundle has, so that is not proved. It is "
        "expected if they were saved in another notation"
        for name in names
    ]


def _read_sidecars(directory: Path, dataset_hash: str) -> dict[str, object]:
    try:
        distributions = read_distributions(directory, dataset_hash)
        return {SCHEMA_NAME: read_schema(directory), DISTRIBUTIONS_NAME: distributions}
    except InputError as error:
        if isinstance(error.__cause__, OSError):
            raise
        raise FalseLineageError(str(error)) from error
