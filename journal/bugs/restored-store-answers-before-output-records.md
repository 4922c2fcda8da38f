# A restored store answered before the records beside `--output` were read

**Found by** a lead of the independent test of the last cluster fixes, then shown on the real programs. A run without a backup retired two voters and reached step 852. etcd was restored from a snapshot, the retired voters returned, and `--backup` was added. With 0.4 s of latency at the `s3://` output, a reader saw step 94.

**Cause.** A leader whose store has a record awaits no witness, so the start of its term waits up to 2 s for the first read. Beside a backup, that covered only the backup. The records beside `--output` were read in parallel, and applied only once the leader knew their run.

**Fix.** The stored record is evidence before the first reads, and the same wait covers those records.

**Limit.** A location that takes over 2 s counts as down. A restart must answer during such an outage, and [cannot tell a snapshot from a crash](../other-stores.md#with-a-witness). The leader resigns once the read succeeds.

**Test.** `test_term_of_a_restored_store_starts_after_the_output_records_apply`.

**Cost.** With `--backup` and `--output`, a later term starts after that read, or after 2 s.
