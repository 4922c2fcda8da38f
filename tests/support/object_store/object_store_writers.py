"""Helpers that object_store/test_object_store_writers.py shares with other tests."""

from exactring.ingest.dataset_output import STAGED_DATASET_NAME, stage_dataset
from exactring.saved_state.outputs import write_bundle_directory


def write_files(directory, names, content):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
    return dict.fromkeys(names, content)


def write_dataset(output, number, byte_count=1):
    with stage_dataset(output) as root:
        directory, content = root / STAGED_DATASET_NAME, bytes([number])
        names = "index.bin", f"vocabulary-{number}.txt", "manifest.json"
        files = write_files(directory, names, content)
        return files | write_files(directory, ["records.bin"], content * byte_count)


def write_bundle(output, number):
    with write_bundle_directory(output) as writer:
        directory = writer.directory
        names = "bundle.json", f"checkpoints/step-{number}/all.chunks", "job.json", "SHA256SUMS"
        return write_files(directory, names, bytes([number]))


def read_objects(output):
    paths = (path for path in output.rglob("*") if path.is_file())
    return {path.relative_to(output).as_posix(): path.read_bytes() for path in paths}
