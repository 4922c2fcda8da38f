# A full disk made the switch crash in a loop

**Found by** the independent test of the operator's tools.

**How it showed.** The worker could not write `switch.json`, so it never deleted its exported run.

**Cause.** Deletion came after the request.

**Fix.** On a full disk it first deletes its caches and exported runs, the current one's checkpoints included. If nothing can be deleted, it still restarts until there is room.

**Test.** `test_machine_with_a_full_disk_deletes_its_exported_run_for_the_next_job` fails on e7e2432, and passes now. The script `operations/full_disk_prevents_switch` exits 0.
