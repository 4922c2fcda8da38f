# `train --validate` could not resume during an outage of the object store

**Found by.** The independent test of the clients.

**Symptom.** It exited with 1 for `manifest.json`, although the validation file was local. Without the option, the run trained from its cache.

**Cause.** The validation rows were always encoded with the files at the path of the dataset.

**Fix.** If the store is unavailable, they are encoded with the verified copy in the run directory.

**Test.** `test_validated_run_resumes_during_an_outage` in `tests/data/test_object_store.py`.

**Cost.** One more read of the manifest.
