# An existing object was accepted as an output directory

**Found by:** a reading of the code, and shown by the independent test of the operator's tools.

**How it showed:** `export` wrote below the key of an object.

**Cause:** Only the keys below it were listed.

**Fix:** `export` and `prepare` refuse it, unless it is an empty directory marker.

**Test:** `test_an_existing_object_is_not_an_empty_directory` in `tests/audit/test_output_locations.py`; seen to fail
without the fix.
