# Rank 0 could not reconnect to a new leader if its plan was large

**Found by** a run of `test_two_weeks_and_their_audit_with_lowered_thresholds`, which lowers the fragment size and stalled.

**How it showed.** Two machines trained a job with 2,500 exclusions, and the coordinator was killed and restarted. It named one machine as missing, although that ran and connected several times a second. Nothing was published any more.

**Cause.** Rank 0 sends its running plan in its `Hello`, which above 256 KiB has several fragments. For each fragment but the last, the coordinator's connection delivered a sign of life. The leader closes a connection whose first message is no `Hello`.
The test of large messages skipped those signs, and used no leader.

**Fix.** No sign of life precedes the first whole message. The timeout for that message applies to each of its fragments.

**Test.** `test_message_above_the_frame_limit_arrives_in_both_directions` now requires the `Hello` first, and failed before. The history above goes on training on real processes.

**Cost.** None.
