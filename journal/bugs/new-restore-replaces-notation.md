# A restore replaced the backup's notation

**Found by** the independent test of the operator's tools.

**Symptom.** A dataset from a CSV file with decimal commas was lost, and prepared again from Parquet with the same hash. After `train BACKUP --backup BACKUP`, the same weights
refused `85.000;4`, which had scored 0.908, and read `85.000,4` as 85.

**Cause.** Every start copied `notation.json` and `distributions.json` from the dataset, although its hash covers neither.

**Fix.** A coordinator takes each from its own directory if that has a commit record, else from the backup or bundle that it resumes or replays. The dataset only replaces
a copy that is absent or damaged.

A coordinator that starts from a job file, in a directory without the run, has only the dataset's files, and cannot yet tell whether the backup is of its run. So before its term's
first backup, it adopts the checksummed files of a backup whose newest manifest has the same `run_id`. That takes a few more reads, once in such a term.
A coordinator that had the run keeps its own, since another run may have written to the backup meanwhile.

**Still open.** That coordinator uses the dataset's files until its first backup. It keeps them if there is no backup of the run, or if its term ends before then. A fix needs their hashes in the commit record and copies on the voters: a protocol change that was not attempted.
The independent test of the adoption found its reverse: if another run on the same rows in another notation wrote to that backup, a new coordinator adopts the wrong files.
That needs more steps than the case that the adoption fixed, so it stays.

**Test.** tests/audit/test_package_hash.py, with a strict xfail for each open case.

**Cost.** Preparing the same rows in another notation no longer changes an existing run.
