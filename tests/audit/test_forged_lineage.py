"""Each field of the lineage and the package is altered, removed or added, and the bundle is signed
again. `verify` or `rebuild` then fails, unless the manual lists the field as unproved."""

import copy
import functools
import json
import operator
import re
import shutil
from pathlib import Path

import msgspec
import pyarrow as pa
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from deltalake import write_deltalake
from msgspec import inspect

from exactring.audit.lineage import Lineage
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.verify import verify_bundle
from exactring.datasets.package import Package
from exactring.datasets.stored_distributions import StoredDistributions
from exactring.datasets.stored_notation import StoredNotation
from exactring.datasets.stored_schema import StoredSchema, encode_schema
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import ColumnFilter, Dialect
from exactring.saved_state.checksums import write_checksums
from exactring.saved_state.signatures import compute_signer, encode_public_key, sign_file
from exactring.system.files import hash_file
from tests.support.audit.rebuild import JOB, ROW_COUNT, build_bundle, build_rows, write_rows
from tests.support.bundles import edit_summary
from tests.support.exclusions import exclude_values

MANUAL_PATH = Path(__file__).parents[2] / "docs/reference/rebuild.md"
DOCUMENT_TYPES = {
    "lineage.json": Lineage,
    "preprocessing/package.json": Package,
    "preprocessing/schema.json": StoredSchema,
    "preprocessing/notation.json": StoredNotation,
    "preprocessing/distributions.json": StoredDistributions,
}
SIGNING_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
SHARD_COUNT = 4
# By dataset format, the last reader that a release wrote it with. Format 1 has no lineage.
READER_VERSIONS = {2: 3, 3: 4, 4: Dialect().reader_version}
REMOVED = object()
# Removing a field that has its default changes nothing.
DEFAULTS = vars(Dialect()) | json.loads(encode_schema(StoredSchema()))
# Another text than a decimal mark would already fail to decode.
MARKS = {"decimal_mark": ".", "missing_value_mark": ".", "column_decimal_marks": {"income": "."}}


def build_source_rows(number):
    dates = [f"{1 + index % 28:02}/{1 + index % 12:02}/2023" for index in range(ROW_COUNT)]
    states = ["CA", "NY", "TX", "WA"] * (ROW_COUNT // 4)
    return build_rows(number).append_column("opened", [dates]).append_column("state", [states])


@pytest.fixture(scope="module", params=READER_VERSIONS, ids="format-{}".format)
def format_version(request):
    return request.param


def build_versioned_bundle(format_version, *arguments, **options):
    dialect = Dialect(reader_version=READER_VERSIONS[format_version])
    return build_bundle(*arguments, dialect=dialect, format_version=format_version, **options)


@pytest.fixture(scope="module")
def cold_start(tmp_path_factory, format_version):
    """A bundle, and its inputs: a file and a table, with each kind of exclusion."""
    directory = tmp_path_factory.mktemp("cold")
    inputs = [write_rows(directory / "loans.csv", build_source_rows(0)), directory / "table"]
    if format_version > 3:
        write_deltalake(inputs[1], build_source_rows(1))
    else:
        write_rows(inputs[1] / "more.csv", build_source_rows(1))
    filters = [exclude_values("id", "L5", "L45"), ColumnFilter(column="income", minimum="850")]
    job_text = f'{JOB}[[data.exclusions]]\ncolumn = "id"\nvalues = ["L7"]\n'
    options = {"keys": ["id"], "excluded_filters": filters, "excluded_rows": [(9, 12)]}
    return build_versioned_bundle(format_version, directory, inputs, job_text, **options), inputs


@pytest.fixture(scope="module")
def warm_start(tmp_path_factory, cold_start, format_version):
    directory, parent = tmp_path_factory.mktemp("warm"), cold_start[0]
    rows = pa.concat_tables(map(build_source_rows, range(3)))
    source = write_rows(directory / "month=2024-03/loans.csv", rows).parent
    job_text = f'{JOB}model.warm_start = "{parent}"\n'
    options = {"preprocessing": parent, "ignore": []}
    return build_versioned_bundle(format_version, directory, source, job_text, **options), source


def list_values(field_type):
    """Yield a value of a msgspec type that is not its default."""
    if isinstance(field_type, inspect.UnionType):
        yield from (value for item in field_type.types for value in list_values(item))
    elif isinstance(field_type, inspect.LiteralType):
        yield field_type.values[-1]
    elif isinstance(field_type, inspect.StructType):
        required = (field for field in field_type.fields if field.required)
        yield {field.encode_name: next(list_values(field.type)) for field in required}
    elif isinstance(field_type, inspect.CollectionType):
        yield [next(list_values(field_type.item_type))]
    elif isinstance(field_type, inspect.TupleType):
        yield [next(list_values(item)) for item in field_type.item_types]
    elif isinstance(field_type, inspect.DictType):
        yield {"income": next(list_values(field_type.value_type))}
    elif not isinstance(field_type, inspect.NoneType):
        values = {inspect.BoolType: True, inspect.StrType: "income", inspect.BytesType: "A" * 64}
        yield values.get(type(field_type), 1)


def list_changes(value, field_type, keys=(), default=None):
    """Yield the keys of each field below value, with each of its forged values."""
    if isinstance(field_type, inspect.UnionType):
        field_type = next(x for x in field_type.types if not isinstance(x, inspect.NoneType))
    if keys and value not in (None, [], {}) and value != default:
        yield keys, REMOVED
    if len(keys) == 1 and keys[0] in MARKS and not value:
        yield keys, MARKS[keys[0]]
    elif isinstance(value, dict):
        types = {field.encode_name: field.type for field in getattr(field_type, "fields", ())}
        for name, item in value.items():
            item_type = types.get(name, getattr(field_type, "value_type", None))
            yield from list_changes(item, item_type, (*keys, name), DEFAULTS.get(name))
        for name in sorted(types.keys() - value.keys()):
            added = next(list_values(types[name]))
            yield (*keys, name), {"earliest_year": 1950} if name == "date_rules" else added
        if isinstance(field_type, inspect.DictType) and keys[-1] != "date_orders":
            yield (*keys, "income2"), next(iter(value.values()), "income")
    elif isinstance(value, list):
        for index, item in enumerate(value[:2]):
            yield from list_changes(item, getattr(field_type, "item_type", None), (*keys, index))
        if not value or keys[-1] not in ("ignore", "keys", "excluded_rows"):  # those are sets
            yield keys, [*value, value[-1] if value else "income"]
    elif isinstance(value, str):
        yield keys, "12"[value.startswith("1")] + value[1:]
    elif value is None:
        yield keys, next(list_values(field_type)) if field_type else 1
    else:
        yield keys, not value if isinstance(value, bool) else value + 1


def forge_bundle(bundle, name, keys, value):
    document = json.loads((bundle / name).read_text())
    container = functools.reduce(operator.getitem, keys[:-1], document)
    if value is REMOVED:
        del container[keys[-1]]
    else:
        container[keys[-1]] = copy.deepcopy(value)
    old_hash, package = hash_file(bundle / name), bundle / "preprocessing/package.json"
    (bundle / name).write_bytes(msgspec.json.encode(document, order="sorted") + b"\n")
    package.write_text(package.read_text().replace(old_hash, hash_file(bundle / name)))
    (bundle / "signer.pem").write_bytes(encode_public_key(SIGNING_KEY))
    edit_summary(bundle, package_hash=hash_file(package))
    write_checksums(bundle)
    sign_file(bundle / "SHA256SUMS", SIGNING_KEY)


def audit_bundle(bundle, inputs, output_directory):
    """Return "fails", "warns" or "passes"."""
    try:
        verify_bundle(bundle, trusted_signers=[compute_signer(SIGNING_KEY)])
        return (
            "warns" if rebuild_dataset(bundle, inputs, output_directory, 1).warnings else "passes"
        )
    except (InputError, MismatchError):
        return "fails"


def read_unproved_fields(is_warm_start, format_version):
    """Return for each field of the manual's table the results that the audit may have."""
    section, results = MANUAL_PATH.read_text().partition("## What is not proved")[2], {}
    if format_version > 3:
        section = section.partition("### Dataset formats 2 and 3")[0]
    for name, fields, reason in re.findall(
        r"^\| `(\w+\.json)` \|(.*?)\| (.*)", section, re.MULTILINE
    ):
        if is_warm_start or not reason.startswith("With `--preprocessing`"):
            allowed = {"warns"} if reason.startswith("A warning") else {"warns", "passes"}
            for field in re.findall("`(.*?)`", fields):
                results.setdefault(f"{name}:{field}.", set()).update(allowed)
    return results


@pytest.mark.slow
@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
@pytest.mark.parametrize("start", ["cold_start", "warm_start"])
def test_each_forged_field_fails_the_audit_or_is_listed(
    request, tmp_path, format_version, start, shard_index
):
    original, inputs = request.getfixturevalue(start)
    unproved = read_unproved_fields(start == "warm_start", format_version)
    changes = [
        (name, *change)
        for name, document_type in DOCUMENT_TYPES.items()
        if (original / name).exists()
        for change in list_changes(
            json.loads((original / name).read_text()), inspect.type_info(document_type)
        )
    ]
    # One bin of a histogram stands for the others, and one number of a key profile.
    by_field = {
        (name, re.sub(r"'\d+'|(?<='profile').*", "", repr(keys)), value is REMOVED): (
            name,
            keys,
            value,
        )
        for name, keys, value in changes
    }
    # The manifest has the format too. The manual's text names the other two.
    optional_fields = ["lineage.json:dataset.options.format_version."]
    optional_fields += ["lineage.json:dataset.snapshots."]
    optional_fields += ["distributions.json:values."] * (format_version == 2)
    unchanged, results = ("lineage.json", ("unknown",), 1), {}
    for change in unchanged, *[*by_field.values()][shard_index::SHARD_COUNT]:
        name, keys, value = change
        field = f"{Path(name).name}:{''.join(f'{x}.' for x in keys if isinstance(x, str))}"
        forge_bundle(bundle := shutil.copytree(original, tmp_path / "bundle"), *change)
        result = audit_bundle(bundle, inputs, tmp_path / "output")
        allowed = {"fails"}.union(*(x for key, x in unproved.items() if field.startswith(key)))
        if change is unchanged:
            allowed = {"passes"}
        elif field in optional_fields and value is REMOVED:
            allowed.add("passes")
        elif field == "lineage.json:dataset.sources.deleted_count.":  # like another hash
            allowed.add("warns")
        if result not in allowed:
            results[field, "removed" if value is REMOVED else repr(value)[:30]] = result
        for path in bundle, tmp_path / "output":
            shutil.rmtree(path, ignore_errors=True)
    assert not results, "\n".join(map(str, results.items()))
