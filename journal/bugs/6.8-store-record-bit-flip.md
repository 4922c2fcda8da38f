# One flipped bit in the control store stopped an intact cluster

**Found by.** The independent test of faulty hardware.

**How it showed.** With a flipped `chain_hash` no machine had the ledger, and with a flipped `run_id` all workers were refused.

**Cause.** SQLite has no checksums, and the values had none.

**Fix.** Each value is a JSON object whose last member is a CRC-32. A damaged value counts as a lost one. Values of earlier releases are read
without a check until the first term rewrites them. A flip in the member's name makes a value look like one of those, and leaves its content intact.

**Test.** `test_no_flipped_bit_changes_a_stored_value` flips every bit of the record and the epoch.
