# `report` joined replays of two bundles

**Found by:** the independent test of the audit tools.

**How it showed:** Two bundles had one ledger and other moments at step 10. Their halves gave "all steps replayed".

**Cause:** The report took a replay's origin from the reported bundle, and not from the signed result.

**Fix:** The origin is the result's, and must be the bundle's checkpoint. A replay of another bundle with the same
ledger and origin still counts, because signing a bundle changes its hash; the page names it, and any checkpoint that no
replay compared.

**Test:** `test_a_report_counts_a_replay_only_from_its_own_origin` in `tests/audit/test_replay_binding.py`; seen to fail
without the fix.
