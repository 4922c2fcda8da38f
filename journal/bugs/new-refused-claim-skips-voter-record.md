# A refused claim of the backup skipped the voter record

**Found by** the second independent test of the core, by reading.

**Cause.** A backup with another revision of the job counted as no witness, so a takeover did not write there. Other leaders still took it as proof.

**Fix.** The record is written whenever the backup has any record of this job.

**Test.** `test_refused_claim_skips_a_voter_record_only_without_this_job`.
