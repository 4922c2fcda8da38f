# A slice under forward sampling neither stopped on an abort nor reported progress

**Found by** the independent test of the step. Survivors waited 15 to 20 s, and a long slice was taken for a hang (13.18).

**Cause.** Both were tied to reading records, and chosen records are in memory already.

**Fix.** The one loop over micro-batches does both, for slices and checks.

**Test.** tests/step/test_aborted_slices.py.

**Cost.** None.
