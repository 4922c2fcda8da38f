"""Whether the files that scoring reads, and the dataset hash omits, follow from the sources."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from exactring.datasets.bundle_files import BundleFiles
from exactring.datasets.package import PACKAGE_NAME, build_package, read_bundle_package
from exactring.datasets.stored_distributions import DISTRIBUTIONS_NAME, read_distributions
from exactring.datasets.stored_lineage import LINEAGE_NAME
from exactring.datasets.stored_schema import SCHEMA_NAME, StoredSchema, read_schema
from exactring.errors import InputError
from exactring.ingest.rebuild.claims import Claims, FalseLineageError
from exactring.ingest.rebuild.pairing import Pairing
from exactring.object_store import is_present

_COLUMN_FIELDS = "feature_kinds", "column_decimal_marks", "text_marks", "date_orders"
_SHOWN_FIELDS = "feature_kinds", "column_decimal_marks", "date_orders"  # `prepare` omits none


def compare_sidecars(
    claims: Claims,
    pairing: Pairing,
    directory: Path,
    schema_name: str = SCHEMA_NAME,
    load_schema: Callable[[Path], StoredSchema] = read_schema,
) -> list[str]:
    """Return a warning for each file of the rebuilt dataset in directory that differs.

    Raises FalseLineageError instead if each file has its recorded hash, and they contradict it.
    load_schema reads the file schema_name of a directory.
    """
    paths, dataset_hash = (claims.directory, directory), claims.lineage.dataset_hash
    try:
        expected, actual = (_list_feature_notation(load_schema(path)) for path in paths)
        stored, rebuilt = (read_distributions(path, dataset_hash) for path in paths)
    except InputError as error:
        if isinstance(error.__cause__, OSError):
            raise
        raise FalseLineageError(str(error)) from error
    has_distributions = stored is not None or is_present(claims.directory / PACKAGE_NAME)
    if claims.manifest.format_version < 3:  # its releases counted a sample of the rows, or none
        has_distributions = stored is not None and stored.values is not msgspec.UNSET
    names = [DISTRIBUTIONS_NAME] * (has_distributions and stored != rebuilt)
    # Excluded cells and compared columns may have shown a notation that a rebuild does not see.
    keys = (expected.keys() & actual.keys()) - {"missing_value_mark"}
    if claims.manifest.format_version > 3:  # earlier releases stored only what they had needed
        keys |= {key for key in actual if key == "decimal_mark" or key[0] in _SHOWN_FIELDS}
    keys |= {key for key in expected if key[0] == "feature_kinds"}
    names += [schema_name] * any(expected.get(key) != actual.get(key) for key in keys)
    if names and all(item.is_identical for item in pairing):
        raise FalseLineageError(
            f"the source files give another {names[0]} than the bundle has, so the model would "
            "read or check new rows differently"
        )
    return [
        f"these files give another {name} than the bundle has, so that is not proved. It is "
        "expected if they were saved in another notation"
        for name in sorted({*names, *[schema_name] * (expected != actual)})
    ]


def compare_training_files(claims: Claims) -> list[str]:
    """Return a message if the package was made from other files than those of the lineage."""
    package = read_bundle_package(BundleFiles(claims.directory.parent))
    if package.training_files == build_package(claims.manifest, {}, claims.lineage).training_files:
        return []
    return [f"{PACKAGE_NAME} has other training_files than {LINEAGE_NAME}"]


def _list_feature_notation(schema: StoredSchema) -> dict[Any, Any]:
    """Return the schema's fields that are set, with an item for each feature of those by column."""
    fields = msgspec.structs.asdict(schema)
    del fields["selection_marks"]
    items: dict[object, Any] = {
        (field, name): value
        for field in _COLUMN_FIELDS
        for name, value in fields.pop(field).items()
        if name in schema.feature_kinds
    }
    return items | {field: value for field, value in fields.items() if value is not None}
