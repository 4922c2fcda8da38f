# The split into files decided whether a similar key is excluded

**Found by.** The comparison of the documents' promises.

**Symptom.** With `7` excluded, `007` stayed if one file had both, and was excluded if they were in two. So one table had two hashes.

**Cause.** A file stood for one export.

**Fix.** Reader version 4 judges by the rows (`key_styles.py`): two spellings are of two exports if each style has several keys and their rows do not overlap.
Keeping every variant would train on an erased customer when an old and a padded export are read together, and excluding every one would lose the customer `007`.
Files that alternate between two styles, or a lower-cased copy of mixed keys, look like one export by their rows. The first version kept the variant in the second case,
which would train on an erased customer. Both are refused: the files never change a hash, but they can show a doubt.

**Test.** `test_split_between_a_key_and_its_variant_keeps_the_hash` and `test_variant_is_refused_if_only_the_files_suggest_two_exports` in `tests/data/test_key_variants.py`.

**Cost.** Any rule on rows changes some result. A lone `007` in its own file now stays, and a padded block at the end of one file is now excluded. Both are printed.
