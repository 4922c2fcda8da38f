# An idle job shrank to two voters after one machine had joined

**Found by** the reading of the independent test of the cluster, and shown in the simulator.

**How it showed.** A fourth machine joined a stopped job, and two voters left together. Both exited with 0, and the job then needed both remaining machines. The manual keeps three voters, and so did the same leaves in turn.

**Cause.** Any join since the last save made a leave [a replacement](1.17-replacement-while-stopped.md), however many machines left.

**Fix.** A leave is a replacement if as many machines stay as the last save had.

**Test.** `test_stopped_job_keeps_three_voters_if_one_machine_replaces_two` failed before.

**Cost.** Those two leaves exit with 6, as they do in a cluster that had four machines from the start.
