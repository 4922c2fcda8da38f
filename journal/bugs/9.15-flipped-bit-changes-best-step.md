# One flipped bit in the event log changed the best step

**Found by** the independent test of disk faults.

**How it showed.** A digit of a log loss in `events.jsonl` changed. The resumed job, its backup and `export --step best` named step 175 instead of 50.

**Cause.** A result had no checksum, and a leader evaluated only the steps that the log lacked.

**Fix.** Each result's line ends with a CRC-32. A leader evaluates every step again that lacks a line with a valid one, so also those of earlier releases. Readers still accept lines without a checksum, and refuse `--step best` if a damaged line leaves a step without a result.

**Test.** `test_a_damaged_result_is_refused_and_evaluated_again`.

**After the independent test of this fix.** A damaged result of the step at which a job was stopped went unnoticed, since readers did not expect one. Now they do if any line is damaged, and the status then has no best step (`test_a_damaged_result_of_a_stop_is_refused`).
