# A stray file in the mount point made a dataset outage fail the job

**Found by** a lead of the independent test of the last cluster fixes. Both workers restarted while the dataset was unmounted, and the coordinator exited with 2.

**Cause.** [The rule](new-dataset-mount-outage-fails-training.md) knew an outage only by an empty directory.

**Fix.** As in a parallel replay, an absent dataset is an outage for a machine that has trained the run, whatever its parent directory has. The machine record already says so.
For a machine that has never trained it, that path looks like a wrong one, which is bad data.

**Test.** `test_training_survives_crashes_while_its_dataset_is_unmounted`, with a stray file.

**Cost.** If a running job's dataset is deleted and its workers restart, the job pauses with that reason instead of failing.
