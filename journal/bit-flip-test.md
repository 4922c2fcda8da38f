# A bit flip that caused no restart

## Problem

`test_bit_flip_in_one_holder_is_never_published` failed once: all hashes were right, but no generation had
started from disk. Either the product had missed a corrupt replica, or the flip had had no effect. The test
flipped the lowest mantissa bit of one second moment, five steps after a machine joined, so at a step that
depends on timing. Replicas are compared at the next save. The failing run's directory was not kept.

## Evidence

The test's job ran in one process, with the flip applied after each of the steps 20 to 519, to each of the four
chunks that can be a joiner's first. Each trial ran until a master weight differed from a clean run, or the whole
chunk equalled it again.

| Flipped bit of the moment word | Trials | A weight differs | The state is equal again, and no weight ever differed |
|---|---|---|---|
| 16, the mantissa's lowest | 2,000 | 1,920, within 19 steps | 80 (4%) |
| 26, the exponent's lowest | 2,000 | 2,000, within 2 steps | 0 |

Each update rounds the second moment to 10 bits, so two neighbouring codes can merge. In 7 of the 1,920
the chunk also became equal again within 5 more steps. Once merged, there is nothing to detect.

Then the same on a real cluster of three machines, with the step fixed:

| Flip after step | Prediction | Generations started from | Weights hash and manifest of step 300 |
|---|---|---|---|
| 181 | Erased in the next step | `initial` | Equal on all three machines |
| 182 | Reaches a weight | `initial`, `disk` | The same as above |

The first row is the reported symptom, and the manifest covers the moments. So the test was wrong in about one run
of 25, and nothing points to a missed flip.

## Choice

| Option | Verdict |
|---|---|
| Accept a run without a restart | Weaker: a missed flip would pass. |
| Flip at a fixed step | The joiner may arrive after it. |
| Flip the exponent only | Always has an effect, but no longer tests a difference in the moments alone. |
| Flip the exponent in memory; in a second case, flip the lowest bit in a save's snapshot | Chosen. Both must cause a restart from disk. |

The assertions, timing, workload and seed are unchanged.
