# The split into files decides whether a similar key is excluded (open)

**Found by.** The comparison of the documents' promises.

**Symptom.** With `7` excluded, `007` stays if one file has both, and is excluded if they are in two. So one table has two hashes.

**No fix is possible.** The manual promised one hash for any split, and that a variant is excluded unless one input file has both spellings. Take the rows `7` and `007`.
By the second promise, one file gives one excluded record and two files give two. By the first, both give the same.

Three rules were built, and then undone. Each took two spellings for two exports if all keys of one style (case, padding, separators) preceded all of the other.

| Rule | Result |
|---|---|
| The rows decide, and files that alternate are refused | An erased `9999` was trained on as `09999`, its file's only padded key. In a sorted file, the rating `AAA` was excluded with `Aaa` |
| Also refuse if each file has only its own style, or one has both exports | An erased `Acme` was trained on as `ACME` beside `HSBC` |
| Refuse whenever the files and the rows disagree | It gave no second hash, but refused those three inputs, which the manual allows |

The old rule only excludes too much, and prints that. It stays.

**Test.** `test_split_between_a_key_and_its_variant_keeps_the_dataset_hash` is expected to fail. `test_variant_is_excluded_unless_one_file_has_both` in `tests/data/test_key_variants.py` has the three inputs.
