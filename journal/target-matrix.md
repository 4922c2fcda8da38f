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

The sum over 256 targets of `error * weight` would not fit 32 bits. Its shift grows from five targets on, so one target keeps its bits. Twelve unmasked targets cost the weekly network 9% more processor time
for each sample than one, and a network of 512 and 256 units 22% (medians of 15 alternating steps on a busy host). The output layer is a loop over the targets, and no GEMM.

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
