"""Path.glob and Path.rglob take a failed listing for an empty one, so the source avoids them.

system/files.py has list_directory and walk_files. The methods of S3Path raise their errors.
"""

import ast
from collections import Counter
from pathlib import Path

import exactring

MAX_CALL_COUNTS = {
    # Only on an S3Path
    "datasets/bundle_files.py": 1,
    "ingest/part_owners.py": 1,
    "ingest/sources/listing.py": 1,
    "ingest/sources/snapshots/metadata_listing.py": 1,
    "ingest/sources/snapshots/tables.py": 1,
    "object_store/exclusive_upload.py": 1,
    "object_store/paths.py": 1,
    "object_store/temporary_objects.py": 1,
    "saved_state/outputs.py": 1,
    # On the package's own source files
    "audit/export.py": 1,
    "cluster/launch/kernel_cache.py": 1,
    "system/source_files.py": 1,
    # On temporary files, which may stay
    "cluster/launch/machine_programs.py": 1,
}


# From Python 3.14 on, these methods take every error for absence. object_store/paths.py has others.
STAT_METHOD_NAMES = "exists", "is_file", "is_dir", "is_symlink"
MAX_STAT_CALL_COUNTS = {
    # Only on an S3Path
    "object_store/exclusive_upload.py": 3,
    "object_store/paths.py": 6,
    "object_store/temporary_objects.py": 1,
    # An error costs only a compilation, a download or a repeated check
    "cluster/launch/kernel_cache.py": 2,
    "cluster/launch/machine_programs.py": 2,
    "datasets/shard_cache.py": 1,
    "kernels/jit.py": 3,
    "system/failpoints.py": 1,
    "system/files.py": 1,
}


def count_attributes(names):
    package = Path(exactring.__file__).parent
    return Counter(
        path.relative_to(package).as_posix()
        for path in package.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute) and node.attr in names
    )


def test_source_has_no_further_call_of_glob():
    assert not count_attributes(("glob", "iglob", "rglob")) - Counter(MAX_CALL_COUNTS)


def test_source_has_no_further_call_that_hides_an_error_of_stat():
    assert not count_attributes(STAT_METHOD_NAMES) - Counter(MAX_STAT_CALL_COUNTS)
