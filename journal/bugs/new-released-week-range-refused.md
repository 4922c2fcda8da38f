# A job file of format 1 with a range of weeks is refused

**Found by** the independent test of the upgrades. **Open**; no fix was tried.

**Symptom.** A run of commit 2dec89c excluded `2019-W38` to `2019-W40`, which selected the right records. Since e7e2432, `train` with that job file exits with 2. Its bundle resumes and replays to the same hashes.

**Cause.** Ranges of dates in other spellings than ISO are refused, because their order as text is wrong. That of ISO weeks is right, but they count as such a spelling.

**Test.** `test_job_on_a_dataset_of_format_1_excludes_a_range_of_weeks` in `tests/data/test_known_data_issues.py` is an expected failure.
