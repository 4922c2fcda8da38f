# 1.2 billion parameters

## Problem

A job may have 2^32 parameters, but nothing above 300M had been trained. A checkpoint of 1.2B has 9.6 GB, so any 32-bit offset, any message with all chunks, and any step that is quadratic in the chunks could have been hidden.

## Method

`python -m benchmarks.model_size DIRECTORY 300 1200`: the weekly model with its embedding tables scaled, version 3, batch 65,536, five steps, one worker and two copies. The host had 32 cores and was busy. Each cell is one run.
Memory is the proportional set size of all processes, sampled twice a second. The files were in tmpfs, so no disk's speed is in the times. Only the replay of 1.2B read its bundle from a disk's page cache.

| Command | Time, s | Ratio | Processor time, s | Peak memory, GB | Ratio | Peak output, GB |
|---|---|---|---|---|---|---|
| `train` | 15.8, 65.3 | 4.1 | 55, 214 | 12.06, 43.29 | 3.6 | 9.60, 38.41 |
| `export` | 5.8, 21.6 | 3.7 | 12, 45 | 0.28, 0.36 | 1.3 | 3.60, 14.40 |
| `verify` | 5.8, 10.9 | 1.9 | 12, 33 | 0.19, 0.21 | 1.1 | |
| `replay` | 21.2, 79.2 | 3.7 | 70, 244 | 11.55, 41.87 | 3.6 | 9.60, 38.41 |

## Result

Nothing grows faster than the model, within the noise of single runs, so nothing was changed. Memory is two copies of the state and a save's snapshot of each: 32 bytes a parameter, or 38.4 of the 43.3 GB.
The output is two checkpoints on two machines. `export` and `verify` stream.

The steps are not the cost: those of the 1.2B replay took 0.08 to 0.35 s. Of its 79 s, 11 went into creating the initial state, 4 into hashing it, and 37 into two saves. During the first save the status
rightly said that nothing had been published for 15 s.

## Not checked

A larger dense part: the tables were scaled, as they are in a larger loan book. Faults at this size, and a real disk.
