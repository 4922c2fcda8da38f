# Machines that left in the first seconds of a parallel replay made no handover

**Found by** a rerun of the script of the independent test of the core, after the [first fix](new-parallel-replay-skips-handover.md).

**How it showed.** Both machines of an unexported run got SIGTERM just after two new ones had joined the replay. They exited with 0, and the run had no copy left.

**Cause.** For one failure timeout the coordinator gives no list of peers. The leavers then used their stored list, which had only each other, and saw a shutdown.
The first fix's test waited for the list.

**Fix.** A leaver asks again while a coordinator answers without a list.

**Test.** `test_machines_that_leave_before_the_first_peer_list_hand_over_to_new_ones`, which failed without the fix.

**Cost.** Such a leave takes up to one failure timeout longer.
