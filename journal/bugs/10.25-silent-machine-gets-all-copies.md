# All copies of a late task went to a silent machine

**Found by** the independent test of the data pipeline. The healthy worker stayed idle for over 100 s.

**Cause.** A silent worker without a task counted as idle, and its copies counted toward the limit of four.

**Fix.** The stage asks the scheduler for each worker's last heartbeat. A silent worker gets no copy, and the tasks and results that it has are repeated at once.

**Test.** `test_tasks_of_many_silent_workers_go_to_the_healthy_one`.

**Cost.** One request to the scheduler every 0.25 s of a stage.
