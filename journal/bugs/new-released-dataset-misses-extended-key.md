# After a dataset of readers 1 to 4, `AK1007-R` trained beside an excluded `AK1007`

**Found by** the independent test of input, as a lead. It repeats with datasets of e7e2432 and d4ffc713, with exit code 0 and the warning of a new shape. After their bundles, and after 0.2.0, that key was refused.

**Cause.** The check for keys that contain an excluded one needs a sample of the excluded values. Formats 1 to 3 have none, and their key files lack excluded records. The weaker check by digests ran only without a profile, and a key file gives one.

**Fix.** The first scan samples the keys that the converted exclusions select, and the input is scanned again with that sample. They count as new values, so the usual rules apply, and the dataset lists their companions.

**Test.** `test_first_week_after_a_released_dataset_refuses_a_key_that_contains_an_excluded_one` in `tests/ingest/keys/test_changes.py`. The test after it has ordinary weeks.

**Cost.** One more scan in the first week after such a dataset, if a `--key` has excluded values. That week now has the refusals of every later one.
So `test_released_key_does_not_exclude_a_joined_key_that_is_no_variant` changed: a new `12345` beside an excluded `12/345` is refused, as after any other dataset. It still checks that this key is not excluded, with `--allow-unmatched` and if the parent had it.
