# The sample stream

## Problem

Every worker needs the step's indices, their digest and the samples hash, on every step. With 1,000
workers and a batch of 2,097,152, anything linear in the batch is repeated a thousand times: hashing
the 16 MB of indices alone would take about 12 ms at 1.4 GB/s.

## Decisions

- **A batch is a list of runs, never of indices.** It has about 4,096 runs at any size. The samples
  hash covers the maximal runs, which the ordered indices determine, so it does not depend on how
  they were found.
- **The index digest telescopes.** An index contributes `draw(i + 1) - draw(i)`, so a run costs two
  draws. Workers still digest the indices that they really processed, one by one.
- **An epoch has exactly `record_count` positions.** Padding the last block would be simpler, but
  the cursor would then not be `step * batch` without exclusions, which an auditor checks by eye.
  The price is one inverse permutation to find the short block's slot.
- **Nearly everything excluded.** Scanning for 3 records among 2 billion takes 2 billion
  permutations an epoch, and a batch needs thousands of epochs. When few blocks are included, their
  slots are found by the inverse permutation and sorted instead. Both paths share one loop.

## Figures

`benchmarks/data_reading.py`, one core of an otherwise idle AMD EPYC machine, 2 billion records, one
exclusion, median of three runs:

| Batch | Select and hash | `find_cursor(40_000)` | Synthetic read, 50 columns |
|---|---|---|---|
| 100 | 22 us | 0.08 s | 20 us for 6 records |
| 4,096 | 169 us | 3.5 s | 186 ns a record |
| 65,536 | 177 us | 0.85 s | 109 ns |
| 2,097,152 | 265 us | 0.012 s | 135 ns |

`find_cursor` is arithmetic without exclusions. With them it scans part of an epoch at about 21 ns a
block, which is slow for blocks of one record in a huge dataset. Inverting only the excluded blocks
would fix that for small exclusions. It was not built: only `samples` and replays from a later step
pay it, once.

## Checks

The tests run the listings of `docs/reference/data-formats.md` as the oracle: a plain filtered list, against a
new `Schedule` at every step.
