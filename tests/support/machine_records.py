"""Reading and altering the machine record of a data directory."""

import json

from exactring.storage.directories.machine_record import (
    get_record_file,
    read_machine_record,
    read_run_entry,
)


def has_recorded_end(directory):
    return read_run_entry(directory).ended_epoch >= 0


def delete_record_field(directory, name):
    """Reset a field to its default, which the record's own assertions may forbid."""

    def delete_field(value):
        return json.dumps({k: v for k, v in json.loads(value).items() if k != name}).encode()

    get_record_file(directory).update_value(delete_field)


def read_directory_state(directory):
    """Return the machine record, and the content of all other files except the locks."""
    paths = (path for path in directory.rglob("*") if path.is_file() and path.suffix != ".lock")
    paths = set(paths).difference(get_record_file(directory).paths)
    files = {str(path.relative_to(directory)): path.read_bytes() for path in paths}
    return read_machine_record(directory), files
