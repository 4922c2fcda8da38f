# A NumPy number as an option failed `rebuild`

**Found by:** the independent test of the audit tools.

**How it showed:** `weight_scale=1 / weights.mean()` gave exit code 4.

**Cause:** The lineage stored unknown types as text.

**Fix:** It stores numbers and lists. `rebuild` converts the texts of stored bundles, and takes the weight scale from
the manifest, because the text of a float32 is inexact. Options that it cannot repeat give exit code 2.

**Test:** `test_numpy_options_rebuild_also_as_earlier_releases_stored_them` in `tests/audit/test_rebuild.py`; seen to
fail without the fix.
