# A frequent excluded category made `predict` refuse the training file

**Found by.** The independent test of the fixes to input files.

**Symptom.** After `--exclude-value k=A` with a third of the rows, `predict` refuses the same file for its unknown keys. A tenth gives a warning. Commit e7e2432 does the same.

**Cause.** Excluded records are in neither the vocabulary nor the histograms, so their keys are unknown to the model. A model of commit e7e2432 has the same gap for the records
outside its sample.

**Fix.** Scoring recognizes its training input, and then only warns. Two kinds of evidence exist in released bundles too:

- The input has the dataset's record count, and its rows at the counted indices have exactly the stored histograms. That covers tables in memory and files that were saved again.
- After a refusal, every input file has a SHA-256 of the lineage and is read with the same options. That covers single partitions, exclusions in a bitmap, and bundles of commit 38c67b3.

Counting excluded records would have let them influence the dataset. Applying the stored exclusions while scoring would have missed exclusions by index, and
accepted a new file of which a third has a key that the model never saw. Such a file is still refused.

**Test.** `tests/audit/test_scoring_training_files.py`, `test_training_file_with_a_frequent_excluded_category_is_accepted` and
`test_released_model_accepts_a_training_value_that_its_sample_lacks`; seen to fail without the fix.

**Cost.** A refused input is read once more, to hash it.
