import pytest
from msgspec.structs import replace

from exactring.errors import InputError
from exactring.storage.directories.machine_record import (
    DeletedRun,
    MachineRecord,
    RunEntry,
    RunSwitch,
    get_record_file,
    read_machine_record,
    update_machine_record,
)

DELETED_RUN = DeletedRun(5, "a" * 64, "b" * 64)


@pytest.mark.parametrize(
    ("name", "value", "earlier_value"),
    [
        ("deleted_runs", {"run": DELETED_RUN}, {}),
        ("deleted_runs", {"run": DELETED_RUN}, {"run": replace(DELETED_RUN, step=4)}),
        ("generation", ("run", 7), ("run", 6)),
        ("current_run", RunEntry(ended_epoch=2), RunEntry(ended_epoch=1)),
        ("inactive_runs", {"a": RunEntry(trained_epoch=2)}, {"a": RunEntry(trained_epoch=1)}),
        ("switch", RunSwitch("a", "b", is_previous_moved=True), RunSwitch("a", "b")),
    ],
)
def test_update_that_moves_back_is_not_stored(tmp_path, name, value, earlier_value):
    update_machine_record(tmp_path, lambda _: MachineRecord(**{name: value}))
    with pytest.raises(AssertionError):
        update_machine_record(tmp_path, lambda _: MachineRecord(**{name: earlier_value}))
    assert getattr(read_machine_record(tmp_path), name) == value


def test_reading_creates_no_file(tmp_path):
    assert read_machine_record(tmp_path) == MachineRecord()
    assert not any(tmp_path.iterdir())


def test_record_of_a_newer_release_is_refused(tmp_path):
    get_record_file(tmp_path).update_value(lambda _: b'{"format_version":99,"switch":1}')
    with pytest.raises(InputError, match="format 99, of a newer release"):
        read_machine_record(tmp_path)
