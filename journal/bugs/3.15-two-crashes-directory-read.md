# `status RUN_DIR` moved back after two crashes

**Found by.** The independent test of the commit protocol.

**Symptom.** One crash left a record on all voters, and a second left the next leader's first record on some. The second
status had a lower step.

**Cause.** The reader required the same record on every member.

**Fix.** A member with a later record of at least that step counts. If a later leader has replaced every copy and its
own members lack the record, the head is unknown.

**Test.** `test_crash_during_the_next_leaders_first_commit_does_not_go_back` in
`tests/cluster/test_directory_reader.py`.

**Cost.** In that last case `saved_step` is null until the next start.
