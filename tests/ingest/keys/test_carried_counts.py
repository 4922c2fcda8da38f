"""`prepare` warns exactly if a carried exclusion selects fewer records than before."""

import random
import uuid
from unittest import mock

import msgspec
import pytest

from exactring.compat import job_loading
from exactring.datasets import manifest
from exactring.datasets.lineage_revisions import merge_lineages
from exactring.datasets.stored_exclusions import (
    StoredExclusion,
    StoredExclusions,
    list_dataset_items,
)
from exactring.errors import InputError
from tests.support.exclusions import exclude_range, write_bundle_preprocessing, write_job_file
from tests.support.ingest.weekly_keys import build_key_table, prepare_week

PANEL = [f"L{1000 + loan}" for loan in range(200) for _ in range(12)]
RENAMED = ["L1200" if 210 <= row < 216 else key for row, key in enumerate(PANEL)]  # half of L1017


def list_losses(preparer):
    return [text for text in preparer.result.warnings if "in an earlier dataset" in text]


@pytest.mark.parametrize(
    ("sections", "expected"),
    [
        (['values = ["L1017"]', 'values = ["L1042"]'], "18 records, and 24 in"),
        (['values = ["L1017"]', 'values = ["L1042", "L1017"]'], "18 records, and 24 in"),
        (['values = ["L1017", ""]'], "6 records, and 12 in"),
        (['minimum = "L1010"\nmaximum = "L1019"'], "114 records, and 120 in"),
    ],
)
def test_count_of_a_job_is_that_of_its_records(preparer, sections, expected):
    prepare_week(preparer, [[*PANEL, ""]])
    sections = [f'column = "id"\n{item}' for item in sections]
    bundle = write_bundle_preprocessing(preparer.output, *sections)
    prepare_week(preparer, [PANEL], preprocessing=bundle)
    assert not list_losses(preparer)
    prepare_week(preparer, [RENAMED], preprocessing=bundle)
    assert expected in str(list_losses(preparer))


def test_lift_subtracts_only_its_own_records(preparer):
    prepare_week(preparer, [PANEL], "L1017", "L1042", "L1099")
    options = {"preprocessing": preparer.output, "lifted_exclusions": ["id=L1099"]}
    prepare_week(preparer, [PANEL], **options)
    assert not list_losses(preparer)
    prepare_week(preparer, [RENAMED], **options)
    assert "18 records, and 24 in" in str(list_losses(preparer))
    prepare_week(preparer, [RENAMED])
    assert "18 records, and 24 in" in str(list_losses(preparer))


def test_lift_of_a_deleted_value_hides_no_loss_and_leaves_no_warning(preparer):
    prepare_week(preparer, [PANEL], "L1017", "L1099")
    options = {"preprocessing": preparer.output, "lifted_exclusions": ["id=L1099"]}
    prepare_week(preparer, [[key for key in RENAMED if key != "L1099"]], **options)
    assert "selects 6 records" in str(list_losses(preparer))
    remaining = [[key for key in PANEL if key != "L1099"]]
    prepare_week(preparer, remaining, **options)
    prepare_week(preparer, remaining)
    assert not list_losses(preparer)


def test_new_value_hides_no_loss(preparer):
    prepare_week(preparer, [PANEL], "L1017")
    prepare_week(preparer, [RENAMED], "L1042")
    assert "6 records, and 12 in" in str(list_losses(preparer))


def test_counts_alone_do_not_change_a_stored_lineage():
    sample = StoredExclusion(column="id", kind="sample", digests=bytes(16))
    count = StoredExclusion(column="id", kind="count", record_count=12)
    stored, given = (
        msgspec.json.encode({"exclusions": StoredExclusions(items=items)})
        for items in ((msgspec.structs.replace(sample, record_count=12),), (count, sample))
    )
    assert merge_lineages(stored, given) == stored


@pytest.mark.parametrize("cell", ["-25", "41000.5", ""])
@pytest.mark.parametrize("first_row", [600, 3000])
def test_new_amount_of_a_feature_is_no_changed_key(preparer, cell, first_row):
    generator = random.Random(0)
    amounts = [*range(150_000, 150_010), *(generator.randrange(9000, 99_000) for _ in range(3490))]
    filters = [exclude_range("id", "150000")]
    preparer.prepare_inputs(build_key_table(amounts[:3000]), excluded_filters=filters)
    table = build_key_table([*amounts[first_row:], cell])
    result = preparer.prepare_inputs(table, preprocessing=preparer.output)
    assert result.manifest.included_count == len(table)


@pytest.mark.parametrize("prefixes", [("LN-", "MG-"), ("000", "LN0")])
def test_few_guids_do_not_hide_a_changed_prefix(preparer, prefixes):
    weeks = [
        [
            uuid.UUID(int=random.Random(row).getrandbits(128))
            if row % 20 == 7
            else f"{prefix}{100_000_000 + 7 * row}"
            for row in range(3000)
        ]
        for prefix in prefixes
    ]
    prepare_week(preparer, weeks[:1], weeks[0][100], weeks[0][1500])
    with pytest.raises(InputError, match="contain an excluded key"):
        prepare_week(preparer, weeks[1:])


def test_manifest_is_not_decoded_for_each_exclusion(preparer):
    prepare_week(preparer, [PANEL])
    counts = []
    for section_count in 1, 9:
        sections = (f'column = "id"\nvalues = ["L100{index}"]' for index in range(section_count))
        path = write_job_file(preparer.output, *sections)
        with mock.patch.object(manifest, "encode_manifest", wraps=manifest.encode_manifest) as spy:
            job_loading.load_job(path)
            job_loading.collect_value_exclusions(path, preparer.output, [])
        counts.append(spy.call_count)
    assert counts[0] == counts[1]


def test_dataset_items_lack_each_sample_of_a_job():
    samples = tuple(
        StoredExclusion(column="id", kind="sample", digests=bytes([count] * 16), record_count=count)
        for count in (1, 4)
    )
    assert list_dataset_items(StoredExclusions(items=samples, job_items=samples)) == ()
