# A flipped bit in an SQL statement stalled the coordinator

**Found by** the [bit-flip campaign](../bit-flip-campaign.md), with a smaller model.

**How it showed.** The status said `near "PRAEMA": syntax error`, and nothing was published.

**Cause.** The statements are constant, so that error counted as a corrupt store. The coordinator replaced the file with an empty one, without a limit.

**Fix.** Ten replacements without a successful write end the process with exit code 1. A lost store is within the fault model.

**Test.** The case `sql` of `test_a_coordinator_with_a_lasting_defect_exits` failed before.
