# A slice of over 2^20 samples failed an assertion

**Found by** the independent test of the numerics.

**How it showed.** At batch 2,097,152, a job finished on one worker and failed on two.

**Cause.** With factor exchange a slice is one micro-batch, and a sort key had 20 bits for the sample.

**Fix.** The key has 31 bits for the sample, beside the 32 of a row. No hash depends on it.

**Test.** `test_slice_of_over_a_million_samples_keeps_its_factors` fails on e7e2432, and passes now. The script `numerics/large_slice_assertion` exits 0.
