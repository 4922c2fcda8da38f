# Under regular crashes, restarted machines did not return

**Found by** the independent test at full size. With a crash every 1.5 steps, 12 intervals completed 0 to 4 steps. After the [fix for abandoned slices](13.10-sampled-slice-ignores-abort.md), the script passed only at times.

**Causes.** The event log showed generations of 5, 4, 3 and 2 machines.

1. A joiner's probation began only after a generation's first step. The next crash cancelled it or came before it, so each crash made the step longer.
2. An abort was noticed only between micro-batches. With three in a slice, that took 0.4 to 1.1 s of a step's 3.5 s of processor time.

**Fix.** A probation runs during the first step, and its joiners enter with the next change. It blames nobody. A slice also stops between its forward pass, its backward pass and its gradient products, which take about 0.25 s each.

**Tests.** `tests/simulation/test_early_probation.py`, `tests/step/test_aborted_slices.py`.

**Open.** The script still passes only at times. On 32 cores with a load of 50 to 160, four runs gave 10, 1, 0 and 1 steps; the first two had only the first fix. All six machines stayed in the three whose logs were kept.
Those logs show a third cause. Each generation that ends before its first step doubles the wait for the next, up to T, even if a crash ended it. So a few missed intervals prevent all later ones.
The last test of `test_early_probation.py` is an expected failure for that. It passes if `RecoveryTimers.is_backing_off` counts from the generation's start. That change has not had the seeded simulations.
The script also measures a step only once, so a rising load leaves no room for a change and a step.

**Cost.** A joiner that waits for a long first step runs its probation twice.
