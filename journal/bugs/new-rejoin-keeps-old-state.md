# A worker that rejoined kept its earlier state in memory

**Found by** the independent test of the fixes for flipped bits. Each return of a paused worker added 250 MiB. Under a limit of 1.5 times its peak, every probation failed.

**Cause.** A closed executor refers to the state and the engine, and is in reference cycles. An idle worker never triggers a full collection. The first fix of [13.16](13.16-crashes-shrink-cluster.md) also kept the executor in the trainer.

**Fix.** A worker collects garbage before it allocates a new state or engine, and the trainer keeps no callback.

**Test.** `test_a_probation_frees_the_state_of_the_last_generation` in `tests/cluster/worker/test_training_thread.py`.

**Cost.** Two collections for each probation. Not measured.
