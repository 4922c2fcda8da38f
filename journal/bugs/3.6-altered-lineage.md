# A flipped bit in the lineage ended an exclusion

**Found by.** The independent test of the job's lifecycle, and that of faulty hardware.

**Symptom.** After one bit changed in the lineage of a backup or a coordinator, `export` and `verify` succeeded, and the
next week included the customer.

**Cause.** That file had no checksum.

**Fix.** The record names it by SHA-256. A damaged copy is replaced from the voters or the job file, and a backup
without an intact copy is refused with exit code 4. A record of an earlier release has no hash: its lineage is merged
with the job file's, and hashed, when the run resumes. In a backup of an earlier release, nothing can show such damage.

**Test.** `test_value_without_records_survives_an_edit_and_a_damaged_lineage` in `tests/cli/test_job_edits.py`;
`test_voter_receives_a_file_in_parts_and_again_after_damage` in `tests/cluster/control/commit/test_revisions.py`.

**Cost.** A second copy of the lineage in the run directory.
