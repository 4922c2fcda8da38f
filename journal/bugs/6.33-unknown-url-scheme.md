# `gs://` and `s3a://` became local directories

**Found by** the independent test of the connectors.

**How it showed.** A backup or an output was written below the working directory, with exit code 0.

**Cause.** Only `s3:` was recognized.

**Fix.** `parse_path` accepts `s3:` in any case, and refuses other schemes. The API now passes `backup_path` through it too.

**Test.** `test_unknown_url_scheme_is_not_a_local_directory` fails on e7e2432, and passes now. The script `connectors/unknown_url_scheme_is_local_path` exits 0.
