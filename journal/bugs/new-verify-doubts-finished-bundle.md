# `verify` doubted the later exclusions of a finished bundle

**Found by.** The review of the output of `verify`.

**Symptom.** For every finished bundle it printed "Exclusions after step N are NOT verified either", although no step follows.

**Cause.** The note for [pending exclusions](new-chain-hash-omits-pending-exclusion.md) ignored the job's `steps`.

**Fix.** Only an unfinished bundle gets it. A finished one names an exclusion past its last step, if it has one.

**Test.** `test_only_an_unfinished_bundle_may_lack_later_exclusions`.

**Cost.** None.
