# SIGTERM during a worker's imports killed it

**Found by** the journal of the fault tests. `worker` died by the signal, without a handover.

**Cause.** The handler was installed after the imports of the command line and the supervisor.

**Fix.** The first statement of the command line's package blocks SIGTERM, even before `signal` is imported. The supervisor unblocks it once it can hand the disk over.

**What remains** is about 20 ms of processor time before any code of the product runs: 10 for the interpreter, and 8 for the `re` that pip's wrapper imports. The exit status is then not 0, so no disk is released.
The script signals after 50 ms. On 18 cores with a load above 100, it passed 11 of 20 runs, and 17 of 20. A script of our own, or a `.pth` file, would save the 8 ms. But pip writes a broken
first line for the former if the path has a space, and the latter would run in every Python program.

**Tests.** `tests/cli/test_planned_leaves.py::test_sigterm_during_the_imports_ends_a_worker_with_code_0`; a signal during the import of `site` is an expected failure. The seeds 1209 and 1210 are now in
`tests/faults/test_mixed_faults.py`, and passed once each. The numerics version of the second was not recorded, and is now 2.

**Later.** The rest is [a stated limit, with a passing test](../machine-lifecycle.md).
