# `export` did not wait for the absent holders of a paused job

**Found by** the journal; the independent fault test showed exit code 1 after 5 s, although the holders returned after 35 s.

**Cause.** Readers waited only for a recomputation, which a paused job cannot start.

**Fix.** The list of holders says whether the job is paused with machines missing, and the reader then waits up to 90 s too.

**Test.** `test_reader_of_a_paused_job_waits_for_the_absent_holders`. **Cost.** If they do not return, the error comes 90 s later.

## Again, under a new leader

**Found by** the [independent check of the promises](../promise-check.md): all preemptible machines were lost together with the leader, and `export` exited with 1 after 5 s. The job trained again 11 s later.

**Cause.** A record names only the voters, so the new leader knew of no absent machine. And its state is `starting` before it is `paused`.

**Fix.** The reader also waits while the state is `starting`, and while fewer machines are usable than at the last save. That was incomplete, as the check's next run showed: the state is still `paused` for a moment after the replacements have connected. So it also waits if enough machines are there to recompute. The test is `test_readers_of_a_new_leader_wait_for_the_preemptible_machines_that_it_never_saw`.
