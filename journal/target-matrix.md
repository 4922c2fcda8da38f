# Several targets and large sample weights in version 3

## A version as one value

Comparisons of `numerics_version` were spread over the job file, the optimizer, the synthetic source and `init`. `job/numerics.py` now has one `Numerics` for each version. Its parts are data, and not
classes with kernels of their own, because all versions share the kernels: one binary label is a matrix of one target, with the same bits.

The first general kernels cost a network of 256 and 128 units 6% of its step in version 2, mostly through a call with array arguments for each row. With one call for each block, 1 to 3% remained
(three pairs of runs that shared one core). That is about 10 ns a record.

## Sampling with several targets

A record is kept or dropped as a whole, since all targets share the hidden layers. Any probability above 0 is unbiased, so the rule sets only the variance. One threshold on the sum of the errors
would give a rare target the threshold of the frequent ones. So each target has its own, and the highest probability decides. A fraction has the threshold 0: in a rare label, the few large errors hide
the noise of sampling, and a fraction has none. Loss given default exists only for defaults, so it costs their 3%. No other rule was measured.

The sum over 256 targets of `error * weight` would not fit 32 bits. Its shift grows from five targets on, so one target keeps its bits.

## The cost of twelve outputs

The output layer first looped over the targets with 64-bit products, and NumPy decoded the targets on one thread. Twelve unmasked labels then cost a network of 512 and 256 units 23 to 26% more than one.
These are the nanoseconds of a sample with 256 last units, each part timed alone (the best of 15 runs on a busy host):

| Part | One label, before | After | Twelve, before | After | Change |
|---|---|---|---|---|---|
| Logits | 17 | 11 | 179 | 62 | Products of int16 pairs, summed in 32 bits over 256 units |
| Backward | 52 | 56 | 583 | 130 | The weight gradients are an int16 GEMM. A total takes one pair product, which includes its rounding term, and a shift |
| Reading a record | 73 | 63 | 148 | 55 | The kernel that verifies a page decodes its targets |

An error has up to 22 bits, so it is split at bit 16. The high part is a multiple of 2^P, which leaves the rounding alone, and is 0 unless a weight is above 2. No bit of a result changed.

`benchmarks.target_cost` then gave 8.2, 9.2 and 10.3% for that network, against 25.0, 22.6 and 25.6% for the old code on the same core at the same time. One label changed by +0.3, -1.2 and +0.4%.
For 256 and 128 units it gave 11%, and for one layer of 256 18%, in one run each. The weekly layers gave 9% after and 7% before, in 11 steps each, although their output layer is now under 1% of a step. The likely cause is that twelve labels
leave more activations above zero, which the sparse products cannot skip: the hidden layers' weight gradients, which never see a target, were 10% slower too.

The floor of the three passes is about 770 vector instructions for twelve targets, or 50 ns on an idle core; three quarters of them round each product of the totals. Rounding once after the sum would make that a GEMM too, but changes version 3.
Blocks of two rows and two targets saved 12 ns of the logits, and cost one label 6. Naming the multiply instruction gained nothing: LLVM already selects it.

Later runs on a busier host gave 19 to 20% for one layer of 256, whose sample takes 1.2 to 1.4 µs. The extra time was 0.15 to 0.33 µs in all three small networks, so 10% there needs about half of it.
The floor above and twelve table lookups of the loss are about 0.1 µs. Logits from the int16 GEMM would save an estimated 35 ns, which does not reach the target, and were not built.

## Large sample weights

A delta is the sample's weight times a product of the model's weights. In version 2 its range is fixed, so a weight of 64 leaves a 64th of it, and `init` had to [train a job to see](bugs/new-init-job-overflows.md) whether it overflows.
Forward sampling multiplies weights by up to 64 too.

| Option | Verdict |
|---|---|
| Divide by the largest weight | The light records lose six bits, and one record changes all others. |
| Clip the deltas | Biased, and a diverging job would no longer stop. |
| Divide by the mean weight alone | Does nothing if 1% of the records are heavy. |
| Six more steps of the exponent alone | A dataset of heavy records has no room for the pilot's multiplier. |
| **Both of the last two** | Chosen. |

Six more steps would refuse wide first layers at a batch of 2,097,152, which version 2 accepts, because the sums of the level tables pass 63 bits. So `max_exponent` follows from that bound. A block's
32-bit bias sums could wrap from the exponent 17 on; rows above 15 take a 64-bit branch.

Seventy random jobs had weights of 1 and 64 in five patterns, batches of 1 to 1,024, rates up to 0.1 and 300 steps. Version 2 overflowed in 23 of them, and in none without the weights. Version 3 overflowed in none, with or without a pilot.
