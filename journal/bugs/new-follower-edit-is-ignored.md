# A follower's edit was neither applied nor refused

**Found by.** The independent test of the core.

**Symptom.** The leader was restarted with an added exclusion after a standby had taken over. It exited 0 with
`finished`, and the model had trained on the excluded records.

**Cause.** Only a leader compared its job with the run's, and a follower returned any outcome as its own.

**Fix.** `JobGuard` keeps comparing until the run has the follower's job and values. It exits 2 once the saved step
reaches `from_step`, or the run ends without the edit. It does not refuse at once, so that the coordinators of a stopped
run can restart in any order.

**Test.** `test_follower_refuses_another_job_and_a_late_edit` in `tests/cli/test_job_edits.py`;
`test_follower_refuses_a_value_that_the_finished_run_lacks` in the same file.

**Cost.** Such a follower asks the leader twice a second.
