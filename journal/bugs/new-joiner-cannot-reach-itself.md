# A joiner that could not reach its own address stalled the job

**Found by** the independent test of the core.

**How it showed.** Behind a NAT without hairpinning, a machine of two workers passed its probation, and then failed every generation.

**Cause.** The probation probed only other machines.

**Fix.** A worker that shares its machine also probes its own advertised address. The workers of a job's first generation have no probation, so this does not cover them.

**Test.** `test_joiner_that_cannot_reach_its_own_address_stops_nothing` fails on e7e2432, and passes now. The script `joiner_with_broken_local_link_stalls_job` exits 0.
