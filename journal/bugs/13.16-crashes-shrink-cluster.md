# Under regular crashes, restarted machines did not return

**Found by** the independent test at full size. With a crash every 1.5 steps, 12 intervals completed 0 to 4 steps. After the [fix for abandoned slices](13.10-sampled-slice-ignores-abort.md), the script passed only at times.

**Causes.** The event log showed generations of 5, 4, 3 and 2 machines.

1. A joiner's probation began only after a generation's first step. The next crash cancelled it or came before it, so each crash made the step longer.
2. An abort was noticed only between micro-batches. With three in a slice, that took 0.4 to 1.1 s of a step's 3.5 s of processor time.

**Fix.** A probation runs during the first step, and its joiners enter with the next change. It blames nobody. A slice also stops between its forward pass, its backward pass and its gradient products, which take about 0.25 s each.

**Tests.** `tests/simulation/test_early_probation.py`, `tests/step/test_aborted_slices.py`.

**A third cause.** The script still passed only at times. On 32 cores with a load of 50 to 160, four runs gave 10, 1, 0 and 1 steps; the first two had only the first fix. All six machines stayed in the three whose logs were kept.
Each generation that ended before its first step doubled the wait for the next, up to T, even if a crash ended it. So a few missed intervals prevented all later ones.
The wait now counts from the generation's start (the last test of `test_early_probation.py`). One run then gave 12 steps, but missed no interval, so it did not exercise that wait.
The script also measures a step only once, so a rising load leaves no room for a change and a step.

**Repeated** six times after that change, at a load of 45 to 140: 6, 15, 13, 4, 10 and 3 steps, of which the script needs 6. The last run's log was kept. Each generation started 0.3 to 1.2 s after its loss, with five or six machines, so the wait no longer grows.
Its steps had taken 6.1 to 10.2 s before any crash, against an interval of 10.5 s. The script has not run on an idle host.

**Cost.** A joiner that waits for a long first step runs its probation twice.
