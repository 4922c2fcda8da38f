# One flipped bit in a worker published wrong hashes

**Found by** the documents, as a stated limit, and shown by the independent test of faulty hardware.

**How it showed.** One bit in the sigmoid table of a forward kernel gave about 300 wrong published hashes, and `verify` passed. `--recompute-fraction 1` did not help a lone computing worker.

**Cause.** Only a few rows of each slice were recomputed, and a lone worker checked itself. Reading the code showed three more values that one process decided: a chunk's digest, its overflow counts, and the sums of the summary tree.

**Fix.** The default fraction is 1. If only one machine computes, holder-only workers of the others recompute its slices, and take no samples. They read the dataset if they can, and otherwise ask the computing worker to read the records again, because a holder-only machine never needed the dataset. A machine with most of the workers is checked in several rounds, since forked workers share their kernels' pages. After the update, a second holder hashes each chunk, and a second round trip must give the same hash and totals. So must step 0.

**Test.** `tests/faults/test_constant_tables.py` fails on e7e2432, and passes now. The script `hardware/worker_flip_publishes_wrong_hash`, also with `--lone-worker` exits 0.

**Cost.** Three alternating pairs against e7e2432 on 16 cores: the median step takes 1.45 to 2.13 times as long, and the whole benchmark 1.6 times the processor time, with equal chain hashes. docs/reference/performance.md has the table.

**Rejected.** Giving the holder-only worker half of the samples would contradict `--holder-only`.

**Not covered.** `train` forks all its machines from one process, so a physical error in a page that they still share reaches both checkers. A checker without the dataset trusts the code that decodes records on the computing machine.

**Changed tests.** The fault tests pass `--recompute-fraction 0`, to keep covering overlapped steps. `test_recomputed_steps.py` repeats the main scenarios with the default.
