# `export` did not wait for the absent holders of a paused job

**Found by** the journal; the independent fault test showed exit code 1 after 5 s, although the holders returned after 35 s.

**Cause.** Readers waited only for a recomputation, which a paused job cannot start.

**Fix.** The list of holders says whether the job is paused with machines missing, and the reader then waits up to 90 s too.

**Test.** `test_reader_of_a_paused_job_waits_for_the_absent_holders`. **Cost.** If they do not return, the error comes 90 s later.
