# Three exclusions that miss a record (open)

**Found by.** Leads of the independent tests, each reproduced by an expected failure in `tests/data/test_known_data_issues.py`.

No fix was built. These were considered:

| Symptom | Cause | Why the obvious fix is wrong |
|---|---|---|
| With `--missing-value 999`, loan 999 escapes the range `998..1000` | The option applies to all columns, and a missing value is in no range | A key column may be a score in which 999 does mean missing |
| An excluded flag `true` does not carry over to a file with `t` and `f` | They are not among the folded flags | They are also grades and sexes, and stored digests depend on the folded form |
| An excluded key of 17 digits does not carry over to a file that stores it as a float | From 1e16 on, a float's key is in scientific notation | The float stands for several keys, so a match could exclude other borrowers. A refusal needs the digests of all of them |
