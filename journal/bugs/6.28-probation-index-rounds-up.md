# With 2^54 records, every probation failed

**Found by** the independent test of the numerics.

**How it showed.** A restarted worker was quarantined for its data.

**Cause.** The sampled indices were computed in float64, which rounded the last one up to the record count.

**Fix.** They are computed with integers.

**Test.** `test_joiner_passes_its_probation_with_more_records_than_a_float_can_index` fails on e7e2432, and passes now. The script `numerics/joiner_fails_probation` exits 0.
