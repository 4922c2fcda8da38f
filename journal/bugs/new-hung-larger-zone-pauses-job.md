# A hang of the larger zone's disks paused the job

**Found by** the independent test of [the majority rule for disk stalls](new-shared-disk-hang-quarantines-all.md), which froze the file system of four machines in one zone, beside two in another.

**Cause.** That rule blamed nobody, although the manual promises that a running leader continues without either zone.

**Fix.** Stalls that are all in one zone are no shared hang if at least two machines are outside it, so they are quarantined as before. **Cost:** none.

**Test.** `test_the_job_continues_without_a_larger_zone_whose_disks_hang`.
