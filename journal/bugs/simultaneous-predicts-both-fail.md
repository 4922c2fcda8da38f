# Two simultaneous commits of `predict` both failed, or left a marker

**Found by** the independent test of the data pipeline. In 35 of 205 aligned pairs both commands exited with 2. With one throttled copy, the loser's marker also made the winner's output unreadable.

**Cause.** Each commit discarded the sources of all other commands, so two could discard each other's. And any repeated copy counted as one that may still end, although a `SlowDown` is an answer.

**Fix.** A writer ID now begins with a number above those of the markers present. A commit yields to a higher marker, and before its copies discards only the sources that lower markers name. A throttled attempt is not pending.

**Test.** `test_one_of_two_simultaneous_commits_succeeds` and `test_marker_is_removed_after_a_refused_copy_whose_first_attempt_was_throttled`.

**Cost.** One more listing for each commit. A loser's copy that got no answer still left its marker, until [a later fix](loser-leaves-its-marker.md).
