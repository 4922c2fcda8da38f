# The first runs on 128, 512 and 999 machines

docs/reference/performance.md has the results. This entry has what the runs changed, and what they left.

## 128 machines

The voters worked at once. The run found three things that no test on one host had shown.

| Seen | Cause | Change |
|---|---|---|
| Destroying 12 machines with consecutive names made the job recompute from step 0. | Holder groups were consecutive in name order, like a rack. | Groups follow hashes of the names. |
| The coordinator used 0.22 of a core, which extrapolates to 1.9 at 1,000. | Linear work, but 0.3 to 0.8 ms per message. | Bounded rates (voters.md). At 999 machines it used 0.11. |
| `slow_machines` named 49 healthy machines. | It compared speeds, which differ by 2x. | It names only machines that hold up the job (gray-failures.md). |

## 999 and 512 machines

**Hashed groups do not remove the loss of a chunk.** The 100 machines that were cut off, and later destroyed, had all three
copies of one; the computed chance was 10%. Every checkpoint of a chunk is on the same three disks, so the job recomputed from
step 0, and 865 steps took 204 s. Late in a weekly job it would take hours. Not tried: four replicas by default in large
clusters, or archives on other disks than the saves. The second costs nothing per step, and should come first.

**Slow machines came back too soon.** Two to four machines at a time ran 47 to 76% of the time, and were rightly evicted. They
passed the speed check 10 s later, because their steal time comes and goes, and were evicted again about a minute after. Each change stopped
all others for 2 to 3 s, and returns that were a second apart made separate generations. In the 76 s that also had two
crashes, there were six stops, and goodput was 77% of the 72 s before. A slow machine now stays out for T/16 per machine of the
cluster. That was not measured on a cluster. Admitting joiners at most once a minute would be the more general rule.

**One surviving holder made the leader list all disks.** The count of the leader's bytes grew 7.2x from 200 to 800 simulated machines.
Our first guess was that the larger run had lost a chunk, so that the test compared different histories; sparing a holder of
every chunk changed no byte. In fact a chunk had kept one of its three holders, which took the path that probes every machine, and the
listings were then ignored because memory was complete. Recovery now lists disks only if it may need them. The test is unchanged.

## 512 workers on 64 machines

Three pairs, in order: 241,000 against the released 93,000 samples/s, 327,000 against 147,000, and 418,000 against 224,000. Both sides
sped up by 1.7x to 2.4x within six minutes, while three smaller jobs on the same cluster changed by a quarter at most. So the step
follows the slowest virtual machine, and figures from different clusters cannot be compared. Bytes no longer decide: 5.6 MB a step
take about 20 ms. What is left is a chain of about 15 hops that each wait for the slowest machine. Fewer hops gained nothing beyond noise
(direct exchange). Overlapping two steps with a fixed gradient delay is the remaining large gain; it was only simulated.
