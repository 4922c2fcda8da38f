# One flipped bit gave a correct bundle the verdict `mismatch`

**Found by** the independent test of the operator's tools.

**How it showed.** A bit flipped in a kernel table of the process that forks a replay's runners. The replay exited with 4, and so did its repetition.

**Cause.** The second attempt was a fork of the same process.

**Fix.** Every attempt after a mismatch runs in a new interpreter, which loads the kernels from their checksummed files.

**Test.** `test_fault_in_the_parent_of_all_runners_gives_no_mismatch`, which failed without the fix.

**Cost.** Such an attempt pays for the imports, and keeps its first thread count.
