# The new step and the pipeline on real machines

## Questions, written before the machines were started

One host cannot answer these. Its loopback has neither the latency nor the processor cost of the tunnels between machines, 32 cores cannot give 64 machines eight threads each,
and its disk cannot hold 2 billion rows.

1. On 64 x 8 cores, how much faster is the checked step than that of d4ffc713, and do pairs beat the check during the collective? A prototype could not rank them.
2. What does a step of numerics 3 wait for there, once its arithmetic is a third? Does the full job reach equal quality?
3. What does a crash cost with the weekly model, whose plans, executors and chunks are large?
4. Which part of `prepare` stops scaling at 2 billion rows and 512 cores?

The targets name 64 x 8 cores, and each answer depends on the ring's length or on the store's size, so no smaller cluster gives it.
