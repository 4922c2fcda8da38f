# A handover omitted the files that it could not read

**Found by** the independent test of disk faults.

**How it showed.** With EIO for their manifests, both holders of an unexported run exited with 0, and it was recomputed from step 0.

**Cause.** An offer named only the files that the sender could read.

**Fix.** It names every manifest and blob that is not known to be absent or damaged. The handover completes if the receivers have them from elsewhere.

**Test.** `test_unreadable_file_is_released_only_if_the_receivers_have_it` in `tests/cluster/test_handover_release.py` failed before.

**Cost.** None.
