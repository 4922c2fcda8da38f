# Using a saved model

## The best checkpoint

Retention deletes all but archives and the newest saves. Pinning a step in the commit record would have kept it
replicated, but the validator learns that a step is the best only after the run may have deleted it, and the pin would
enter the recovery protocol. Instead the validator copies each checkpoint before it evaluates it, and keeps the best copy.
The copy counts towards the validator's fifth of a core. It is not replicated: the step can be recomputed.

## One row

The first benchmark scored single rows of 51 columns with a 2048 x 3 + 512 network. The
target was 2 ms. Describing the network once, not copying an Arrow table through the C interface, caching normalized names
and known ranges, and validating a table in one call took the median from 3.94 ms (3.87 to 4.20) to 3.35 ms (3.03 to 3.67), in
three alternating runs on a virtual machine that ran nothing else. The changes were not timed one by one. On a busy host,
three later runs had medians of 1.73, 2.32 and 2.12 ms, so the target is not reliably met.

In a run that timed each stage, with a median of 1.44 ms, the forward pass took 0.30 ms, parsing 0.43, levels and key lookup 0.19, and the rest was mostly the reader.
No single call is left to remove: it is some hundred Arrow calls of 1 to 40 us. A second encoder for single rows would avoid them,
but would repeat the rules for keys and missing values, where a difference is a wrong answer.

### The second encoder, after all

Resumable reading and the comparison with training added to each call, and nobody had timed a data frame or real vocabularies. In a profile, reading and parsing were 55% of
a call, and the forward pass 14%. Its 10 MB of weights at 20 to 30 GB/s are the floor: 0.3 to 0.5 ms.

Caching the reader's set-up would have saved about a third, and nothing of the 5 ms that converting a data frame takes. So one in-memory row now becomes features
directly from Python values. It calls the reader's own functions for keys, missing values and dates, and gives up on anything that needs a decision: text in a number column, a date that is not
ISO, a value near a sentinel. tests/data/test_single_row.py compares both paths on 2,400 drawn rows.

`python -m benchmarks.model_use latency DIRECTORY` now uses the whole weekly model, with 300 million parameters and 18 million keys. Median ms of 2,000 rows in three alternating runs,
with a load average of 40 to 100 on 32 cores:

| One row as | Before | After |
|---|---|---|
| Arrow table | 2.11, 2.85, 3.07 | 1.37, 1.39, 0.98 |
| Dict of lists | 2.57, 3.41, 3.56 | 1.21, 1.61, 0.76 |
| Data frame | 7.75, 8.67, 8.51 | 1.96, 1.56, 2.06 |

## Raw columns in ONNX

Levels are a count of edges, and vocabularies a `LabelEncoder`. ONNX has no SHA-256 operator, so for dataset format 2 the
caller hashes each key, which takes one line of any standard library. Text parsing and canonical keys stay outside the graph.

The graph had its own list of missing values, which lacked dates and compared in float64, so a row scored 0.09 against 0.96. It now takes them from the
functions of the reader. A property test over the options of `prepare` then found two more differences: format 1 keys at another scale, and 99999999 in a float32
column. The graph cannot see that column's type, so it takes 1e8 for the sentinel unless training had that value.
