# A source file under another partition value was not refused

**Found by** the independent test of the data fixes.

**How it showed.** `servicer=Acme/a.csv` of training, copied to `servicer=ACME/`, was scored with a warning, although all its keys were unknown.

**Cause.** A model never refuses its source files, and recognized them by SHA-256, which does not cover a directory's name.

**Fix.** If the refused column is a partition, the files whose value is a recorded period or an excluded value are set aside, and the
others must pass the check of that column. Storing a hash of the values was rejected: a bundle hides them, and a hash can be guessed.

**Test.** `test_training_file_under_another_partition_value_is_refused`; seen to fail without the fix.

**Cost.** Those files are read twice in that case. A partition whose rows were all excluded by index or by another column cannot be told
from a renamed one. It needs `--allow-unknown`, unless it is a period or is scored with the whole input of training.
