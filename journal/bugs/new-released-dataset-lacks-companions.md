# After a dataset of 0.2.0, an unchanged file of many branches was refused

**Found by** the review of the known issues. It is the rest of [the ordinary weeks](ordinary-weeks-equal-changed-keys.md): among over 64 branches, an earlier key has the number of an excluded one.

**Cause.** Reader 5 stored no `companions`. The argument that nothing shows them holds for a bundle, but a dataset has its key files.

**Fix.** `prepare --preprocessing` reads them from there, unless that dataset needed `--allow-unmatched`. After a bundle, the same goes for a file whose SHA-256 its lineage has.

**Test.** The case "reader 5" of `test_earlier_key_with_the_digits_of_an_excluded_one_is_accepted` in `tests/ingest/keys/test_ambiguous_weeks.py`, and the four tests after it.

**Cost.** One pass over the key file in that week, for a text key with excluded values and many affixes, such as UUIDs.
