# The Slurm example kept a bundle that lacked an excluded value

**Found by** the independent test of the operator's tools.

**How it showed.** A finished job gained a value with no record that week, and was submitted again. The script exited with 0 and kept the old bundle, so the next week included that customer.

**Cause.** It compared only the chain hash, which covers neither the lineage nor the archives.

**Fix.** It always exports, and keeps the old bundle only if that verifies and has the same files, apart from the summary, the events and the signer.

**Test.** `test_a_bundle_with_the_same_chain_and_other_content_is_replaced`; seen to fail without the fix.

**Cost.** A repeated submission needs room for a second bundle.
