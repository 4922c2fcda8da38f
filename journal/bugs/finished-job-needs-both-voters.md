# A finished job with two voters needed both after a restart

**Found by** the independent test of the core. A leave shrank a finished job to two machines, the coordinator restarted, and one of the two was lost. The next leader waited for `retire`.

**Cause.** The rule that needs only one of them recognized a shrunk job by a `machine_count` above 2. The restart saved the last step again, with the count 2.

**Fix.** It applies to every finished job with two voters. Its safety rests on the last step, which none follows, and not on how the job came to two.

**Test.** `test_finished_job_with_two_voters_needs_only_one_after_a_restart`.

**Cost.** None.
