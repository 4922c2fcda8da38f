# The split into files decided whether a similar key is excluded

**Found by.** The comparison of the documents' promises.

**Symptom.** With `7` excluded, `007` stayed if one file had both, and was excluded if they were in two. So one table had two hashes.

**Cause.** A file stood for one export.

**Fix.** Reader version 4 judges by the rows (`key_styles.py`): two spellings are of two exports if each style has several keys and their rows do not overlap.
Keeping every variant would train on an erased customer when an old and a padded export are read together, and excluding every one would lose the customer `007`.

The first version trusted the rows alone, and the independent test of this fix broke it both ways. It trained on an erased `09999` that was its file's only padded key,
and excluded the rating `AAA` with `Aaa` in a sorted file. Such inputs have the same rows as ones with the opposite meaning. So where the files and the rows disagree,
`prepare` refuses, and `--exclude-value` or `--lift-exclusion` of the variant decides, also in a cold start. The files never change a hash.
The second version accepted separate files that had the same styles, and so trained on `ACME` beside `HSBC`. It also refused under a merely assumed decimal mark, as seed 408 of a property test showed.

**Test.** `test_no_split_between_a_key_and_its_variant_gives_another_hash` and `test_variant_needs_a_decision_if_the_files_and_the_rows_disagree` in `tests/data/test_key_variants.py`.

**Cost.** Some inputs that were accepted need that decision.
