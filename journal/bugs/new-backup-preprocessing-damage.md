# A damaged preprocessing file of a backup was never repaired

**Found by.** The independent test of the operator's tools.

**Symptom.** With one flipped bit in the copy of the dataset's manifest, backups reported success, and none could be resumed.

**Cause.** These files were copied by name.

**Fix.** Each backup compares them by content, and fails if one that the job needs is absent. A resume takes the manifest and the dataset's bitmaps
from the dataset if the backup's are damaged.

**Test.** `test_damaged_preprocessing_files_are_replaced_from_the_dataset` in `tests/cluster/coordinator/test_backups.py`.

**Cost.** The leader hashes them once in each term.
