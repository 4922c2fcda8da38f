"""A job's exclusion by value after `rebuild`, and in the next week's warm start."""

import shutil

import pytest

from exactring import api
from exactring.audit.rebuild import rebuild_dataset
from exactring.audit.run_settings import load_run_settings
from exactring.cluster.settings import RunOptions
from exactring.compat.job_loading import load_job
from exactring.datasets.stored_exclusions import read_dataset_exclusions
from exactring.errors import InputError
from tests.support.bundles import train_and_export
from tests.support.exclusions import exclude_values, write_job_file
from tests.support.tables import build_loan_columns, format_csv

SECTION = 'column = "id"\nvalues = ["L17"]'


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("week")
    columns = build_loan_columns() | {"id": [f"L{index}" for index in range(80)]}
    (directory / "loans.csv").write_text(format_csv(columns))
    filters = [exclude_values("id", "L5")]
    options = api.PrepareOptions(label="default", keys=["id"], excluded_filters=filters)
    api.prepare(directory / "loans.csv", directory / "dataset", label=options)
    train_and_export(write_job_file(directory / "dataset", SECTION), directory)
    return directory


def test_rebuilt_dataset_has_only_its_own_exclusions_and_gives_the_same_job(directory, tmp_path):
    datasets = directory / "dataset", tmp_path / "rebuilt"
    rebuild_dataset(directory / "bundle", directory / "loans.csv", datasets[1])
    expected, actual = (load_job(write_job_file(path, SECTION))[0] for path in datasets)
    assert actual == expected
    assert read_dataset_exclusions(datasets[1]) == read_dataset_exclusions(datasets[0])


def test_warm_start_needs_an_exclusion_from_the_first_step(directory, tmp_path):
    def load_warm_start(from_step):
        path = write_job_file(tmp_path / "dataset", f"{SECTION}\nfrom_step = {from_step}")
        text = path.read_text().replace("steps = 1", "steps = 3")
        path.write_text(f'model.warm_start = "{directory / "bundle"}"\n{text}')
        return load_run_settings(path, RunOptions(), tmp_path / "run").job

    shutil.copytree(directory / "dataset", tmp_path / "dataset")
    assert [item.start for item in load_warm_start(1).exclusions] == [17]
    with pytest.raises(InputError, match="excludes values of column 'id'"):
        load_warm_start(2)


def test_week_with_a_decimal_comma_and_misleading_excluded_rows_rebuilds(tmp_path):
    lines = [f"{key}.000;{key + 10}/01/2024;{key},5;{key % 3},0;{key % 2}" for key in range(1, 20)]
    header = "id;opened;rate;tier;default", "2;01/25/2024;12.50;1.5;0", "3;01/02/2024;999.000;1;0"
    (source := tmp_path / "loans.csv").write_text("\n".join([*header, *lines]))
    settings = {"keys": ["id"], "categorical": ["tier"], "missing_values": ["rate=999.000"]}
    first = api.PrepareOptions(
        label="default", excluded_filters=[exclude_values("id", "2")], **settings
    )
    api.prepare(source, tmp_path / "first", label=first)
    second = api.PrepareOptions(label="default", preprocessing=tmp_path / "first", **settings)
    expected = api.prepare(source, tmp_path / "second", label=second)
    assert expected.manifest.excluded_ranges == ((0, 1),)
    train_and_export(
        write_job_file(tmp_path / "second", 'column = "id"\nvalues = [3000]'), tmp_path
    )
    result = rebuild_dataset(tmp_path / "bundle", source, tmp_path / "rebuilt")
    assert (result.dataset_hash, result.warnings) == (expected.dataset_hash, [])
