# An unwritable log prevented every restart

**Found by** the independent test of the connectors.

**How it showed.** With a full log disk or a closed pipe, `worker` never replaced a dead process.

**Cause.** The flush before each fork raised OSError.

**Fix.** That error is ignored.

**Test.** `test_child_starts_while_the_log_cannot_be_written` fails on e7e2432, and passes now. The script `connectors/unwritable_log_prevents_restart`, also with `--closed-pipe` exits 0.
