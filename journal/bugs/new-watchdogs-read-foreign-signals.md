# Two timers of the coordinator counted signals that were not theirs

**Found by** a review of their fixes, and shown in the driver.

| Symptom | Cause | Fix |
|---|---|---|
| A healthy term could end as stalled, or the watchdog stay off for a whole term | It kept the last heartbeat of a connection that the leader had closed, such as a silent worker's | That closure removes it |
| A stuck write of a record had no timeout while blobs were read | Every thread's read of a blob, as for a backup, counted as progress | Only the thread that writes records counts |

**Tests.** `test_a_closed_connection_awaits_no_publication`, `test_reads_of_a_blob_do_not_hide_a_stuck_write`.

**Cost.** None.
