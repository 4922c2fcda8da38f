# A flipped digit in `best.json` deleted the best checkpoint

**Found by** the independent test of the operator's tools.

**How it showed.** The next `train --validate` kept only the step that the damaged record named.

**Cause.** The record had neither a checksum nor a copy.

**Fix.** It has a checksum, and a copy beside its checkpoint, which is read if it is damaged. A record of an earlier release is read without a check.

**Test.** `test_no_flipped_bit_of_the_best_record_deletes_the_best_checkpoint`, which failed without the fix. The older test of a cut record now cuts both files.
