# A stopped job did not resume after the clock was set back

**Found by** the independent test of the core. `train --until-step 176` exited with 0 at step 126, and a restarted `coordinator` stayed `stopped`.

**Cause.** With the default store, `CommandLog` never read which stops preceded its process. So the leader compared the stop's time with the start of the process.

**Fix.** The first term reads them, by the rule of a shared store: a stored stop binds only if its time lies between the start of the process and that read.

**Limit.** The clocks still decide for a stop that the store has lost, and for one whose time happens to lie in that interval.

**Test.** `test_restart_resumes_after_a_stop_with_a_later_time`. The reproduction script passes.

**Cost.** One more read of the store in each process.
