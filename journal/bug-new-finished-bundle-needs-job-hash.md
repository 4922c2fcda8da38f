# A finished bundle may need the job hash for `--expect`

**Found by.** The independent test of the last data fixes.

**Symptom.** `verify --expect CHAIN_HASH` exits with 2 for a finished run of 20 steps with an exclusion from step 21. The manual said so only of unfinished runs.

**Cause.** No step chains that exclusion, so the chain hash cannot confirm it.

**Fix.** The refusal is intended: without it, a forged exclusion would pass. The manual and the upgrade step now cover finished runs. No code changed.

**Open.** Commit e7e2432 accepted that command. `test_chain_hash_verifies_a_finished_bundle_with_a_later_exclusion` in `tests/data/test_known_upgrade_issues.py` is expected to fail.
