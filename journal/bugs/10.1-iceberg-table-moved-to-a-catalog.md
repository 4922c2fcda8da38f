# An Iceberg table that moved to a catalog gave its snapshot of before the move

**Found by** the independent test of the data pipeline. `prepare DIRECTORY` returned 100 deleted loans with exit code 0 and no warning.

**Cause.** The highest version number won, but a catalog that adopts `vN.metadata.json` numbers its own files from `00000`.

**Fix.** `iceberg_metadata.py` orders the files by their `metadata-log` and `last-updated-ms`, and compares numbers only within one naming scheme. A last file that the latest one does not supersede is a second history: both are named, and `--snapshot` decides. Modification times are no option, since a copy changes them (10.5). A leftover temporary file of a Hadoop catalog whose UUID begins with eight digits, and the suffix `.metadata.json.gz`, had the same effect.

**Test.** `tests/ingest/sources/snapshots/test_histories.py`.

**Cost.** One metadata file in about 100 is read, instead of one to three in all.
