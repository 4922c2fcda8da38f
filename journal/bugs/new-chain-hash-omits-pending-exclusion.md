# The chain hash confirmed exclusions that it does not cover

**Found by:** the independent test of the operator's tools.

**How it showed:** In a bundle of step 10, an exclusion from step 15 could be altered, added or removed, and
`verify --expect CHAIN_HASH` exited with 0.

**Cause:** An exclusion enters the chain at its own step, because a published hash must not change when one is added.

**Fix:** `verify` no longer succeeds with the chain hash while the bundle has an excluded range that no given hash covers.
It exits with 2, not 4, because the bundle may be honest. `--expect` is repeatable and takes the job hash, which `status`
and `export` have always printed beside the chain hash. The two cover every exclusion, also in released bundles.

**Remains, and why no fix is possible:** The chain hash alone does not detect that *all* later exclusions were removed. The
result has the job, the ledger and the model of an honest run of the job without them, which a test shows. Nothing else in a bundle is tied to the chain hash,
so the holder can hand over that honest bundle itself, byte for byte. `verify` is a function of the bundle and the expected hash, so it gives
both one result. That result is wrong for one of them unless a property below is given up, and the manual promises each. It is exit code 0,
with the statement that exclusions from `unconfirmed_from_step` on are not verified, which is true of both. The options were:

| Option | Why not |
|---|---|
| Refuse the chain hash alone for every unfinished run | It refuses the ordinary check of a stopped run that never had an exclusion. |
| Let `export` print a chain hash that is extended by the later exclusions | The hash of a published step would change with an edit, and differ from those of `status`, `ledger` and `replay`. |
| Chain the later exclusions that are known at each step | An edit would change earlier hashes, or else they would depend on when it was made. An exclusion that is added after `stop` is in no step anyway. |
| Compare with the job hash in the events | A forger rewrites those too. |

The script removes the only exclusion and passes only the chain hash, so it still exits with 1.

**Test:** `tests/audit/test_pending_exclusions.py`; seen to fail without the fix.
For the removal, `verify` reports `unconfirmed_from_step` (../package-hash.md).

**Cost:** An honest unfinished bundle with a later exclusion needs the job hash or the bundle hash too.
