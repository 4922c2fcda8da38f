# An implementation from the manual alone

## Problem

An auditor must be able to recompute a ledger without the product. The references in the tests did not show that. They were written beside the product, read its `Job` objects,
stopped before the ledger, and ran one sample at a time in Python, which allowed only tiny jobs.

## Method

`tests/support/reference` was written from the pages of `docs/reference` before any source file or older reference was opened, and compared only with bundles of the command line.
It compares every field of every ledger entry, the checkpoints' manifests, which cover the moments, and the kind of any overflow. Later edits added the signs of several targets,
warm starts with other targets, and the totals of old dataset formats.

## Where the manual fell short

The arithmetic needed no correction: the first run, with Muon, a pilot, a constraint and exclusions, gave equal chain hashes. All gaps were around it, and are now closed.

| Gap | What the implementation did |
|---|---|
| `job.json` had no specification, although step 0 hashes it: decimals as strings, keys that are absent at their default, `columns` and `monotonic` as lists, `targets` | Read exported files |
| The synthetic source's `positive_count`, which sets the output bias and the threshold, is `record_count * default_rate` | Took it from `job.json` |
| **Wrong:** any exclusion at step 1 was said to give `training_counts`. The synthetic source and formats 1 and 2 have none | Saw that the key was absent |
| `bound_counts` is `{}` at step 0, and later has its zeros; `tensor_hashes` is a list | Read a ledger |
| A job is hashed "as if it listed the ranges": under which key, and with `excluded_records` or without | The only mismatch; the first guess was right |
| Whether the dataset's own exclusions enter step 1's `job_input_hash` | Guessed no |
| Whether "other layers" in the constrained initial weights include the output layer | Guessed yes |
| Whether the embeddings' deltas can overflow, and what the message says of the pilot | Guessed yes; it names no layer of the pilot |
| Version 3's default `weight_decay` and its limit were given for "version 2" | Assumed version 2's |
| A warm start was said to copy all masters, which new keys and new targets contradict | Followed the other pages |

## Results

All runs were real processes. No comparison found a wrong bit in the product.

| Check | Extent |
|---|---|
| Long ledgers | 5,000 steps with weights, constraints, dropout and exclusions; 3,000 steps with 9 targets and a layer of 264 |
| Exclusions added at a stop after step 40,050, and resumed on 3 workers | 40,300 steps |
| Random jobs: shapes to 600 wide, 1 to 120 targets, every key, rates up to 1; 1 to 3 workers, any back end, collective and check mode | 170, a tenth of them in versions 1 and 2. Version 3's default rates equal the manual's formulas |
| A batch of 2,097,152; layers of 1,024 with tables that 6 machines share | 4 and 12 steps |
| The 3,000 steps under kills of workers and of `train`, and pauses | All on 8 workers; 300 for each other collective and check mode; 200 on 64 workers |
| The same job on 512 workers, without faults | 30 steps |
| Warm starts | From version 2, with a pilot, with another pilot, without one, and with other targets |

**Rates alone did not overflow version 3.** 80 jobs with rates up to 1, no decay, deep residual layers and skewed weights all finished, presumably because saturated or dead units pass no gradient.
So the overflows came from warm starts of edited bundles, whose pairs of units cancel forward and add up backward. 16 such jobs overflowed in the deltas of a hidden layer, the embeddings or the pilot, or in
a gradient total. Each had one message on 1, 3 and 5 workers with different back ends, at the reference's step. `test_extreme_operands.py` keeps the construction, with up to 256 targets.

Reading the proofs found no missing term. The tightest are Muon's momentum, at 0.99 of 2^63 for a batch of 2^26, and AdamW's `ratio * multiplier`, at 0.76 of 2^31 for a rate of 1.

## One reference, not two

Keeping the scalar references would have given a second opinion, but every change of the manual would have needed two edits. Their tests passed unchanged against the new one, apart from the calls, so they were deleted.
The price is int64 in place of unbounded integers: the matrix product asserts its bound, and Muon's momentum switches to Python integers near the limit.

It does not read bitmaps of exclusions, datasets above 2^20 records, or a parent with other vocabularies.
