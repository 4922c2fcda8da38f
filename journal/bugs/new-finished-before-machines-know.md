# The next job refused all machines after a status of `finished`

**Found by** a failure of `test_machine_that_missed_the_end_of_a_deleted_run_answers_no_older_step_of_it` on a busy host, seen once. It kills the coordinator as soon as it reads `finished`.
The next job refused the three machines, because their job "has neither finished nor been stopped".

**Cause.** Inferred from the code, and shown in the simulator. The leader answered as soon as its store had the last record, while `MarkPublished` was still under way. A machine takes its job for ended only after that message.

**Fix.** A read of the last step waits until one machine has stored the publication. It waits for at most the read timeout, so machines that are slower than that can still miss the end. Repeating the earlier `coordinator` command then ends their job.

**Test.** tests/simulation/test_finished_status.py.

**Cost.** One write and one round trip, for the reads that arrive at the moment of the end.
