# A renamed machine was refused as a copy of itself

**Found by** an independent review, in a shifted history of `test_former_names_of_running_disks_are_neither_missing_nor_retired`. It was not run on real processes.

**How it showed.** A disk returned under a new name before the leader had seen its old connection end. It got the final refusal "the data directory is a copy".

**Cause.** The leader took a registered connection for a running machine.

**Fix.** It closes the new connection, so the worker tries again. It refuses only if the first name is still heard T after the first attempt.

**Cost.** A real copy is refused about T later.

**Tests.** `test_disk_returns_under_a_new_name_before_its_old_connection_has_ended` fails without the fix. Another test requires the refusal of a real copy.
The seeded test passes unchanged.
