# Using a saved model

## The best checkpoint

Retention deletes all but archives and the newest saves. Pinning a step in the commit record would have kept it
replicated, but the validator learns that a step is the best only after the run may have deleted it, and the pin would
enter the recovery protocol. Instead the validator copies each checkpoint before it evaluates it, and keeps the best copy.
The copy counts towards the validator's fifth of a core. It is not replicated: the step can be recomputed.

## One row

`python benchmarks/model_use.py latency DIRECTORY` scores single rows of 51 columns with a 2048 x 3 + 512 network. The
target was 2 ms. Describing the network once, not copying an Arrow table through the C interface, caching normalized names
and known ranges, and validating a table in one call took the median from 3.94 ms (3.87 to 4.20) to 3.35 ms (3.03 to 3.67), in
three alternating runs on a virtual machine that ran nothing else. The changes were not timed one by one. On a busy host,
three later runs had medians of 1.73, 2.32 and 2.12 ms, so the target is not reliably met.

In a run that timed each stage, with a median of 1.44 ms, the forward pass took 0.30 ms, parsing 0.43, levels and key lookup 0.19, and the rest was mostly the reader.
No single call is left to remove: it is some hundred Arrow calls of 1 to 40 us. A second encoder for single rows would avoid them,
but would repeat the rules for keys and missing values, where a difference is a wrong answer.

## Raw columns in ONNX

Levels are a count of edges, and vocabularies a `LabelEncoder`. ONNX has no SHA-256 operator, so for dataset format 2 the
caller hashes each key, which takes one line of any standard library. Text parsing and canonical keys stay outside the graph.
