import random
import shutil

import pytest
from msgspec.structs import replace

from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.machine_record import get_record_file
from exactring.storage.directories.run_switch import finish_switch, request_switch
from exactring.storage.directories.stored_runs import describe_runs, mark_run_ended
from tests.support.backups import flip_bit
from tests.support.cluster.handover_copies import build_chunk
from tests.support.crashes import crash_at_operation, generate_crashed_copies
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.machine_records import read_directory_state
from tests.support.records import build_history


def store_run(directory, letter, is_exported=False):
    store, history = HistoryStore(directory), build_history(job := build_job(), build_ledger(job))
    store.open_for_writing()
    store.store_promise(history.record.epoch, "leader")
    exported_step = job.steps if is_exported else None
    record = replace(history.record, run_id=letter * 16, exported_step=exported_step)
    store.store_published(replace(history, record=record))
    store.checkpoints.write_chunks(job.steps, [build_chunk(job.steps, ord(letter))], letter)
    mark_run_ended(directory)


def request_run(directory, letter=None):
    names = {run.run_id[0]: run.name for run in describe_runs(directory).inactive}
    request_switch(directory, HistoryStore(directory).read_disk_id(), names.get(letter))


@pytest.mark.parametrize("has_user_file", [False, True])
@pytest.mark.parametrize(("next_letter", "expected"), [(None, "bc"), ("b", "ac")])
def test_switch_gives_one_result_after_crashes_at_any_point(
    tmp_path, next_letter, expected, has_user_file
):
    directory, generator = tmp_path / "data", random.Random(1)
    for letter in "ab":
        store_run(directory, letter, is_exported=letter == "a")
        request_run(directory, "a")  # which keeps the exported run
        finish_switch(directory)
    request_run(directory)
    finish_switch(directory)
    store_run(directory, "c")
    if has_user_file:  # the steps then move one by one
        (directory / "checkpoints/model.pt").touch()
    request_run(directory, next_letter)
    finish_switch(reference := shutil.copytree(directory, tmp_path / "reference"))
    record, files = read_directory_state(reference)
    assert sorted(entry.summary.run_id[0] for entry in record.inactive_runs.values()) == [*expected]
    assert list(record.deleted_runs) == ([] if next_letter else ["a" * 16])
    assert [path.stem for path in sorted(reference.glob("runs/*/*/*/*.chunks"))] == [*expected]
    assert (
        "".join(path.stem for path in reference.glob("checkpoints/*/*.chunks")) or None
    ) == next_letter
    for copy in generate_crashed_copies(directory, finish_switch, generator):
        paths = get_record_file(copy).paths
        if paths[0].read_bytes() == paths[1].read_bytes():
            flip_bit(generator.choice(paths), generator.randrange(500))
        crash_at_operation(lambda c=copy: finish_switch(c), generator.randrange(30), generator)
        finish_switch(copy)
        assert read_directory_state(copy) == (record, files)


def test_restored_copy_of_an_inactive_run_can_be_switched_from(tmp_path):
    store_run(tmp_path, "a")
    request_run(tmp_path)
    finish_switch(tmp_path)
    shutil.copytree(next(tmp_path.glob("runs/*")), tmp_path, dirs_exist_ok=True)
    request_run(tmp_path)
    finish_switch(tmp_path)
    runs = describe_runs(tmp_path)
    assert runs.current is None and [run.run_id for run in runs.inactive] == ["a" * 16] * 2
