import bisect
import errno
import hashlib
import itertools
import random
import threading
from collections import Counter
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from exactring.compat.dispatch import prepare_dataset
from exactring.compat.readers.fitting.passes import Passes
from exactring.datasets.manifest import list_preprocessing_files, read_manifest
from exactring.engines.parallel import OrderedPool
from exactring.engines.task_files import TaskFileWriter
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect, PrepareOptions
from exactring.ingest.scan import task
from exactring.job.arrays import MISSING_LEVEL
from tests.support.stream_reference import draw
from tests.support.tables import assert_batches_equal, build_loan_columns, format_csv


def build_typed_table(row_count):
    generator = random.Random(2)
    columns = build_loan_columns(row_count)

    def draw_values(draw_value):
        return [None if generator.random() < 0.1 else draw_value() for _ in range(row_count)]

    start = datetime(1965, 1, 1, tzinfo=UTC)
    return pa.table(
        columns
        | {
            "decimal": draw_values(lambda: Decimal(generator.randrange(10**9)) / 1000),
            "single": pa.array(draw_values(generator.random), pa.float32()),
            "special": draw_values(
                lambda: generator.choice([np.nan, np.inf, -np.inf, -0.0, 1e300])
            ),
            "wide": pa.array(draw_values(lambda: 2**64 - generator.randint(1, 400)), pa.uint64()),
            "zip": draw_values(lambda: f"{generator.randrange(0, 20_000, 50):05}"),
            "note": draw_values(lambda: generator.choice(["a\nb", "c\r\n", '"', "x,y"])),
            "time": draw_values(lambda: start + timedelta(seconds=generator.randrange(10**9))),
            "sparse": [None] * (row_count - 3) + ["late", "late", None],
            "empty": pa.nulls(row_count),
            "coded": pa.array(columns["city"]).dictionary_encode(),
        }
    )


@pytest.mark.parametrize("seed", range(4))
def test_hash_is_independent_of_format_split_and_workers(preparer, use_small_buffers, seed):
    table, generator = build_typed_table(900), random.Random(seed)
    options = {"keys": ["opened", "wide", "rate"], "categorical": ["wide", "amount"]}
    expected = preparer.prepare_inputs(table, worker_count=1, **options)
    directory = preparer.directory / "parts"
    directory.mkdir()
    bounds = sorted([0, 0, 900, *generator.sample(range(900), 11)])
    for number, (start, stop) in enumerate(itertools.pairwise(bounds)):
        part = table[start:stop].select(generator.sample(table.column_names, table.num_columns))
        if generator.random() < 0.5:
            pq.write_table(part, directory / f"part-{number}.parquet", row_group_size=41)
        else:
            pyarrow.csv.write_csv(part, directory / f"part-{number}.csv")
    actual = preparer.prepare_inputs(directory, worker_count=seed + 2, **options)
    assert actual.manifest == expected.manifest
    assert_batches_equal(preparer.encode_inputs(directory), preparer.read_records())


def test_column_types_are_inferred(preparer):
    result = preparer.prepare_inputs(build_typed_table(300))
    preprocessing = result.manifest.preprocessing
    assert {column.name: column.kind for column in preprocessing.numeric_columns} == {
        **dict.fromkeys(["amount", "decimal", "rate", "secured", "single", "special"], "number"),
        **dict.fromkeys(["opened", "time"], "date"),
    }
    names = [column.name for column in preprocessing.categorical_columns]
    assert names == ["city", "coded", "grade", "note", "sparse", "wide", "zip"]
    assert "column 'empty' has no values and is ignored" in result.warnings


def test_dataset_hash_is_golden(preparer):
    result = preparer.prepare_inputs(build_typed_table(300), keys=["opened"], format_version=1)
    assert result.dataset_hash == "1a1e5e306803a1cccab9cdd3d607e310be18e4ff71bffcd99ee0fc66912456e5"
    for name, expected_hash in list_preprocessing_files(result.manifest).items():
        assert hashlib.sha256((preparer.output / name).read_bytes()).hexdigest() == expected_hash


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("row_count", [90, 1500])
def test_levels_equal_the_specification(preparer, use_small_buffers, row_count, version):
    generator = random.Random(row_count)
    values = [generator.choice([None, 0, generator.randint(-50, 999)]) for _ in range(row_count)]
    table = pa.table({"x": values, "default": [0, 1] * (row_count // 2)})
    preparer.prepare_inputs(table, format_version=version)
    for rank in itertools.count():
        sample = sorted(
            value
            for index, value in enumerate(values)
            if value is not None and draw(0, index) % 2**rank == 0
        )
        if len(sample) <= 100:
            break

    def compute_rank(value):
        return bisect.bisect_left(sample, value) + bisect.bisect_right(sample, value)

    def compute_log_odds(value):
        counts = compute_rank(value), 2 * len(sample) - compute_rank(value)
        below, above = ((n.bit_length() << 20) + (n << 21 >> n.bit_length()) for n in counts)
        return below - above

    def compute_level(value):
        value, size = sample[max(0, bisect.bisect_right(sample, value) - 1)], len(sample)
        if version == 1:
            return 255 * compute_rank(value) // (2 * size) - 127
        by_odds = (compute_log_odds(value) << 20) // max(abs(compute_log_odds(v)) for v in sample)
        by_rank = (compute_rank(value) - size << 20) // size
        ties = max(map(sample.count, sample))
        return (127 * ((ties * by_odds + (size - ties) * by_rank) // size) + 2**19) >> 20

    expected = [MISSING_LEVEL if value is None else compute_level(value) for value in values]
    assert preparer.read_records().levels[:, 0].tolist() == expected


@pytest.mark.parametrize(("min_count", "max_count"), [(1, 1000), (2, 1000), (1, 40)])
def test_categories_equal_plain_counting(preparer, use_small_buffers, min_count, max_count):
    generator = random.Random(3)
    keys = [
        generator.choice([None, *[2**63 - int(2000 ** generator.random())] * 9])
        for _ in range(3000)
    ]
    table = pa.table({"key": keys, "default": [0, 1] * 1500})
    preparer.prepare_inputs(table, min_category_count=min_count, max_categories=max_count)
    counts = Counter(key for key in keys if key is not None)
    ranked = sorted(counts, key=lambda key: (-counts[key], str(key)))
    vocabulary = [key for key in ranked if counts[key] >= min_count][:max_count]
    categories = {None: 0} | {key: 2 + rank for rank, key in enumerate(vocabulary)}
    assert preparer.read_records().categories[:, 0].tolist() == [categories.get(k, 1) for k in keys]


def test_compact_dates_are_told_from_amounts(preparer):
    text = "day,amount,default\n20240131,200011,0\n20231201,199912,1\n"
    result = preparer.prepare_text(text, date_format="%Y%m%d")
    columns = result.manifest.preprocessing.numeric_columns
    assert [(item.kind, item.edges) for item in columns] == [
        ("number", (200011,)),
        ("date", (19753,)),
    ]


def test_numeric_identifiers_may_have_letters_later(preparer):
    preparer.prepare_text("id,x,default\n1,1,0\n2,2,1\nA3,3,0\n", keys=["id"])
    assert (preparer.output / "keys-0.txt").read_text() == "1\n2\nA3\n"


def test_table_with_empty_parts_equals_the_whole(preparer):
    table = pa.table(build_loan_columns())
    parts = pa.concat_tables([table.schema.empty_table(), table[:9], table[9:9], table[9:]])
    assert preparer.prepare_inputs(parts).manifest == preparer.prepare_inputs(table).manifest


def test_a_rare_flag_keeps_its_own_level(preparer):
    preparer.prepare_inputs(pa.table({"flag": [0] * 9999 + [1], "default": [0, 1] * 5000}))
    assert preparer.read_records().levels[-2:, 0].tolist() == [0, 127]


def test_new_rows_use_the_stored_preprocessing(preparer):
    preparer.prepare_text("x,c,default\n1,a,0\n2,a,1\n3,b,0\n-999,b,0\n", missing_values=["-999"])
    batch = preparer.encode_inputs(
        preparer.write_file("C;X;z\nb;0;1\nnew;9;1\n;-999;1\n;;1\n;;\n"), False
    )
    assert batch.levels[:, 0].tolist() == [-99, 99, MISSING_LEVEL, MISSING_LEVEL]
    assert batch.categories[:, 0].tolist() == [3, 1, 0, 0]
    with pytest.raises(InputError, match="has no column 'x'"):
        preparer.encode_inputs(preparer.write_file("c\na\n"), False)


def test_empty_lines_of_a_single_column_are_missing_values(preparer):
    preparer.prepare_text("x,default\n1,0\n2,1\n")
    batch = preparer.encode_inputs(preparer.write_file("x\r\n1\r\n\r\n2\r\n"), False)
    assert batch.levels[:, 0].tolist() == [-95, MISSING_LEVEL, 95]


def test_data_frame_equals_its_csv(preparer):
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame(build_loan_columns() | {"branch": [7, None, 12, 7] * 20})[::-1]
    expected = preparer.prepare_inputs(frame, categorical=["branch"])
    assert preparer.prepare_text(frame.to_csv(), categorical=["branch"])[:2] == expected[:2]
    preparer.prepare_inputs(frame, categorical=["branch"], format_version=1)
    assert (preparer.output / "vocabulary-0.txt").read_text() == "7\n12\n"


def test_partition_directories_become_columns(preparer):
    table = pa.table(build_loan_columns()).sort_by("grade")
    directory = preparer.directory / "loans"
    pq.write_to_dataset(table, directory, ["grade"], use_threads=False)
    (directory / "_SUCCESS").touch()
    (directory / "empty.parquet").touch()
    (directory / "README.md").write_text("loans")
    result = preparer.prepare_inputs(directory)
    assert result.manifest == preparer.prepare_inputs(table).manifest
    assert any("README.md is skipped" in warning for warning in result.warnings)


def test_excluded_rows_keep_their_index_and_affect_nothing(preparer, use_small_buffers):
    columns = build_loan_columns(600) | {"loan_id": [f"L{index}" for index in range(600)]}
    options = {
        "keys": ["loan_id"],
        "excluded_rows": [(0, 130), (120, 140)],
        "excluded_filters": [
            ColumnFilter(column="LOAN_ID", values=["L140", "L300"]),
            ColumnFilter(column="amount", minimum="3000000"),
        ],
    }
    columns["amount"][599] = 3_000_000
    expected = preparer.prepare_text(format_csv(columns), **options)
    assert expected.manifest.excluded_ranges == ((0, 141), (300, 301), (599, 600))
    assert expected.manifest.positive_count == preparer.read_records().labels.sum()
    assert not preparer.read_records().levels[:141].any()
    for row in [*range(141), 300, 599]:
        columns["rate"][row], columns["grade"][row], columns["default"][row] = "invalid", "Z", 7
    assert preparer.prepare_text(format_csv(columns), **options).manifest == expected.manifest


def test_weights_and_string_labels_are_encoded(preparer):
    text = "x,w,default\n1,0,Paid\n2,0.5,Charged Off\n3,64,Late\n4,1,Current\n"
    preparer.prepare_text(text, weight="w", positive_labels=["Late", "Charged Off"])
    batch = preparer.read_records()
    assert (batch.weights.tolist(), batch.labels.tolist()) == ([0, 128, 16384, 256], [0, 1, 1, 0])
    assert batch.levels.shape == (4, 1)


def test_identifiers_and_sentinels_get_a_warning(preparer):
    columns = build_loan_columns() | {
        "row": list(range(80)),
        "reference": [f"R{index}" for index in range(80)],
        "pledge": ["None", None, "car", "house"] * 20,
        "score": [-999, 640, 700, 710] * 20,
    }
    warnings = preparer.prepare_inputs(pa.table(columns), numeric=["score"]).warnings
    assert [warning.split(",")[0].split(";")[0] for warning in warnings] == [
        "column 'pledge' has [''",
        "column 'reference' looks like an identifier",
        "column 'row' looks like an identifier",
        "column 'score' often has the extreme value -999",
    ]


def test_identifier_warning_follows_the_values(preparer):
    columns = build_loan_columns(200) | {
        "coreloanid": [500_100_000 + 197 * index for index in range(200)],
        "loannumber": [1 + index % 25 for index in range(200)],
        "signed": [1_700_000_000 + 9973 * index for index in range(200)],
    }
    warnings = preparer.prepare_inputs(pa.table(columns)).warnings
    assert [text.split(",")[0] for text in warnings] == [
        "column 'coreloanid' looks like an identifier"
    ]


@pytest.mark.parametrize("positive_labels", [["-"], ["+"], []])
def test_minus_sign_as_a_label_names_the_literal_value_option(preparer, positive_labels):
    table = pa.table({"age": range(20, 60), "default": ["+", "-"] * 20})
    with pytest.raises(InputError, match="--literal-value") as caught:
        preparer.prepare_inputs(table, positive_labels=positive_labels)
    assert "--exclude" not in str(caught.value).partition("suggested options")[2]
    result = preparer.prepare_inputs(table, positive_labels=["-"], literal_values=["-"])
    assert result.manifest.positive_count == 20


def test_stored_preprocessing_is_reused_unchanged(preparer):
    first = preparer.prepare_inputs(pa.table(build_loan_columns()))
    directory, later = preparer.output, pa.table(build_loan_columns(50, seed=9))
    expected = preparer.encode_inputs(later)
    second = preparer.prepare_inputs(later.append_column("new", later[0]), preprocessing=directory)
    assert second.manifest.preprocessing == first.manifest.preprocessing
    assert_batches_equal(preparer.read_records(), expected)
    with pytest.raises(InputError, match=r"\['amount'\] have other roles"):
        preparer.prepare_inputs(later, preprocessing=directory, categorical=["amount"])


@pytest.mark.parametrize("format_version", [1, 2])
def test_stored_preprocessing_keeps_its_encoding(preparer, format_version):
    table = pa.table(build_loan_columns())
    first = preparer.prepare_inputs(table, format_version=format_version)
    directory = preparer.output
    expected = replace(first.manifest, format_version={1: 1, 2: 3}[format_version])
    expected_records = preparer.read_records()
    assert preparer.prepare_inputs(table, preprocessing=directory).manifest.format_version == 4
    assert_batches_equal(preparer.read_records(), expected_records)
    with pytest.raises(InputError, match="has format 4, which contradicts"):
        preparer.prepare_inputs(table, preprocessing=preparer.output, format_version=3)
    frozen = preparer.prepare_inputs(table, Dialect(reader_version=4), preprocessing=directory)
    assert frozen.manifest == expected
    repeated = preparer.prepare_inputs(
        table, preprocessing=directory, format_version=format_version
    )
    assert repeated.manifest == first.manifest
    with pytest.raises(InputError, match=f"which has format {format_version}"):
        preparer.prepare_inputs(table, preprocessing=directory, format_version=3 - format_version)


def test_unknown_format_version_is_refused(preparer):
    preparer.prepare_inputs(pa.table(build_loan_columns()))
    path = preparer.output / "manifest.json"
    path.write_text(path.read_text().replace('"format_version":4', '"format_version":5'))
    with pytest.raises(InputError, match="has format_version 5"):
        read_manifest(preparer.output)
    with pytest.raises(InputError, match="--format-version 5"):
        PrepareOptions(label="default", format_version=5)


def test_existing_output_is_never_lost(preparer, tmp_path):
    table, options = pa.table(build_loan_columns()), PrepareOptions(label="default")
    first = preparer.prepare_inputs(table)
    expected = preparer.read_records()
    (preparer.output / "records.bin").write_bytes(b"")
    assert prepare_dataset(table, preparer.output, options).dataset_hash == first.dataset_hash
    with pytest.raises(InputError, match="already holds another dataset"):
        prepare_dataset(table[1:], preparer.output, options)
    with pytest.raises(InputError, match="is not a dataset"):
        prepare_dataset(table, tmp_path, options)
    assert_batches_equal(preparer.read_records(), expected)
    assert list(tmp_path.iterdir()) == [preparer.output]


@pytest.mark.parametrize("max_cache_bytes", [0, 20_000, 1 << 30])
@pytest.mark.parametrize("format_version", [3, 4])
def test_row_cache_saves_a_read_and_changes_nothing(
    preparer, use_small_buffers, monkeypatch, max_cache_bytes, format_version
):
    table, options = build_typed_table(900), {"keys": ["opened"], "excluded_rows": [(90, 300)]}
    options["numeric"] = ["special"]  # else its value 1e300 causes a survey
    options["format_version"] = format_version
    expected = preparer.prepare_inputs(table, **options)
    monkeypatch.setattr("exactring.ingest.scan.parsed_rows.MAX_CACHE_BYTES", max_cache_bytes)
    owner, name = (task, "read_split") if format_version == 4 else (Passes, "_map_rows")
    read_rows = mock.create_autospec(getattr(owner, name), side_effect=getattr(owner, name))
    monkeypatch.setattr(owner, name, read_rows)
    assert preparer.prepare_inputs(table, **options) == expected
    assert read_rows.call_count == (1 if max_cache_bytes == 1 << 30 else 2)
    assert all(path.is_file() for path in preparer.output.iterdir())


@pytest.mark.parametrize("method_name", ["add_entries", "write_index"])
def test_failed_cache_write_changes_nothing(preparer, use_small_buffers, monkeypatch, method_name):
    expected = preparer.prepare_inputs(table := build_typed_table(900))
    method, failures = getattr(TaskFileWriter, method_name), []

    def fail_in_cache(writer, *arguments):
        if "/scratch/" in str(writer._file.name) and writer.byte_count > 0:
            failures.append(writer._file.write(b"a short write"))
            raise OSError(errno.EDQUOT, "quota")
        method(writer, *arguments)

    monkeypatch.setattr(TaskFileWriter, method_name, fail_in_cache)
    assert preparer.prepare_inputs(table) == expected
    assert failures


def test_stacked_columns_equal_single_ones(preparer, use_small_buffers):
    generator = random.Random(5)
    choices = {
        **dict.fromkeys(["key_a", "key_b", "key_c"], ("a", " a", "b", "NA", "é", "rare")),
        **dict.fromkeys(["plain_a", "plain_b", "plain_c"], ("1.5", "-9", "NA", "7", " 12")),
        "dollars": ("$1.5", "$20", "3"),
        "euros": ("€1.5", "€20", "3"),
    }
    columns = {name: generator.choices(texts, k=400) for name, texts in choices.items()}
    table = pa.table(columns | {"default": [0, 1] * 200})
    options = {"missing_values": ["key_c=b", "plain_c=-9"], "excluded_rows": [(50, 120)]}
    preparer.prepare_inputs(table, **options)
    batch = preparer.read_records()
    for name, actual in zip(sorted(choices), _list_features(batch), strict=True):
        preparer.prepare_inputs(table, ignore=list(choices.keys() - {name}), **options)
        single = preparer.read_records()
        assert np.hstack((single.levels, single.categories))[:, 0].tolist() == actual.tolist()


def _list_features(batch):
    """Return the columns of test_stacked_columns_equal_single_ones in the order of their names."""
    return [*batch.levels.T[:2], *batch.categories.T, *batch.levels.T[2:]]


def test_currencies_in_different_chunks_are_refused(preparer, use_small_buffers):
    table = pa.table({"x": ["$5", *["1"] * 998, "€6"], "default": [0, 1] * 500})
    with pytest.raises(InputError, match=r"row 1000: .*another currency"):
        preparer.prepare_inputs(table, worker_count=1)


def test_notation_is_found_beyond_the_first_chunk(preparer, use_small_buffers):
    days = [*["01/02/2024"] * 500, *["13/02/2024"] * 500]
    result = preparer.prepare_inputs(pa.table({"day": days, "default": [0, 1] * 500}))
    assert result.manifest.preprocessing.numeric_columns[0].edges == (19766,)


def test_error_of_a_task_precedes_that_of_a_later_item():
    has_failed = threading.Event()

    def list_items():
        yield 1
        has_failed.set()
        raise InputError("second item")

    def fail_task(item):
        has_failed.wait()
        raise InputError("first item")

    with OrderedPool(2) as pool, pytest.raises(InputError, match="first item"):
        list(pool.map_items(fail_task, list_items()))
