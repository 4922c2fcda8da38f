"""Data-parallel CPU training whose weights are bit-identical on any number of workers."""

import sys

# A Dask worker outlives an upgrade, which replaces the files but not its loaded modules.
source_hash: str | None = None
if "distributed" in sys.modules:
    from exactring.system.source_files import hash_source_files

    source_hash = hash_source_files()
