# Factor exchange reserved activations for a whole slice

**Found by** the independent test of large jobs.

**How it showed.** A worker reserved 4.6 GB where `plan` said 728 MiB.

**Cause.** The buffer of kept rows had room for every sample of the slice.

**Fix.** The forward pass runs in parts, and the buffer grows with the rows that are kept.

**Test.** The version 2 case of `test_slice_of_over_a_million_samples_keeps_its_factors` fails on e7e2432, and passes now. The script `scale/factor_exchange_allocates_whole_slice` exits 0.
