# A run kept an empty or corrupted notation

**Found by** the independent test of the audit fixes. It was a regression of 04d936c5.

**Symptom.** A format 2 dataset lacked `notation.json` at one start, or one bit of an e7e2432 run's copy flipped. Later starts kept that notation, and a row scored 0.031 instead of 0.847.

**Cause.** Every stored notation that decoded had precedence over the dataset's, also the empty one that stands for a missing file, and one without a checksum.

**Fix.** An empty notation yields to the dataset's in every format. So does a sidecar without a checksum that differs from the dataset's file in exactly one byte,
if the dataset has the source files of the run's lineage. Without that condition, the same test found that a source with another decimal mark counted as damage.
Replacing every copy without a checksum would bring new-restore-replaces-notation.md back for released backups.

**Test.** The two tests of an empty notation and of one without a checksum in tests/audit/test_package_hash.py.

**Still open.** The independent test of this fix found that a validly empty notation, which commit 38c67b3 wrote for plain integers, yields too. It has the bytes of the
placeholder for a missing file. `test_a_run_keeps_a_validly_empty_notation` is an expected failure.

**Cost.** A released copy with a flipped bit stays if the dataset was prepared in memory, which records no file hash.
