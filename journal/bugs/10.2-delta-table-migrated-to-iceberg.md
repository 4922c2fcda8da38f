# A table that migrated to Iceberg was read from its stale Delta log

**Found by** the independent test of the data pipeline. The dataset had deleted loans and lacked new ones, with exit code 0.

**Cause.** Delta won whenever a directory had both kinds of metadata.

**Fix.** `two_formats.py` reads Delta only if the Iceberg table has the files, deleted rows and column names of the latest Delta version, of UniForm's `delta-version`, or of a version that was current when it changed (`new-mirror-comparison.md`). Otherwise both are named. Refusing every such directory would refuse UniForm tables. The marker `delta-version` alone is no proof, since it stays after a migration. `later_writers.py` refuses a table beside a later commit of Hudi or Paimon; a Hudi commit within 14 hours may go unnoticed, since its name has no time zone.

**Test.** `test_table_that_migrated_to_iceberg_is_refused` and the two tests of mirrors in `test_histories.py`.

**Cost.** A directory with both kinds needs the extra `iceberg`, or `--snapshot`. No table of Databricks or XTable was read.
