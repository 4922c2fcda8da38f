# The next job refused machines that had joined after `--until-step`

**Found by** the independent test of the core. All machines of such a job were replaced. The next job's workers exited with 2: the run "has neither finished nor been stopped".

**Cause.** The leader sends `Done` once, at a joiner's hello, and so before it asks for a promise. The mark of the end had epoch 0, and lapsed with the first record.

**Fix.** A worker writes the mark again after a promise, if the same connection has announced the end.

**Test.** `test_machines_that_joined_after_until_step_switch_to_the_next_job`. The reproduction script passes.

**Cost.** One more small write on such a machine.
