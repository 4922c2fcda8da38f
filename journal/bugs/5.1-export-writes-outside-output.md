# A name in a bundle made `export` write outside its output

**Found by:** the independent test of the audit tools.

**How it showed:** An `s3://` bundle listed `../../.profile`. It verified, and its copy replaced that file.

**Cause:** `SHA256SUMS` accepted any name, and the copy followed a listing of the store.

**Fix:** `BundleFiles` is the one place that opens a bundle, and accepts only the names of the format. It lies in
`datasets`, so that `prepare --preprocessing` uses it too. `export` copies by the verified names.

**Test:** `test_only_the_names_of_the_format_are_accepted`, `test_a_listed_object_of_another_name_is_not_copied` in
`tests/audit/test_untrusted_files.py`; seen to fail without the fix.

**Cost:** A bundle to which someone added files and checksums is refused.
