# Machines that left while a job started became its voters

**Found by** the independent test of the core. Three of five machines got SIGTERM between the start of the first generation and the publication of step 0. They exited with 0, and the job paused until `retire`.

**Cause.** The leader dismissed them at once, because no record gave them a vote. They stayed for one more save, whose record was the first, and named them as voters.

**Fix.** The leader keeps the members of a generation until that save is published, for up to 4T, and the usual handover follows. The first record avoids leaving machines if two others stay, which also covers a save after those 4T.

**Test.** `test_machines_that_leave_before_the_first_record_never_vote`. The reproduction script passes.

**Cost.** Such a leave now includes a handover. In the reproduction script, with 16M parameters, it took 3.3 s, and 17 s on an overloaded host; the original reproduction had measured 3 s.
