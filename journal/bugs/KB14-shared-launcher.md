# In `train`, one flipped bit reached a worker and its checker alike

**Found by** reading the [first fix](KB14-single-deciders.md), and shown by flipping a constant while the launcher imported it. The job finished with a wrong chain hash.

**Cause.** All machines were forks of one interpreter, and all map the same cached pages of its libraries.

| Option | Result |
|---|---|
| Compare the modules' constants with a second import | Not built. It covers only what the check lists, and not the kernels' loading or a dependency's objects. |
| Checksum a frozen fork's memory before each save | Not built. That is 195 MB for each save, and it starts from what was imported. |
| A supervisor for each machine | Not built. Stops, restarts and `cluster.json` would all need a second path. |
| An interpreter for each machine, which only forks | Chosen. The launcher adopts each worker as a subreaper, so its supervision is unchanged. |
| Private copies of the libraries | Not built. A copy of a damaged page is damaged. |
| Checksums of the cached files | Chosen. A flip stays in its page, so a check after the steps and before their save finds it. |

**Fix.** The launcher and up to two fork servers each import the program. A damaged one's workers fail the ordinary checks.
Rank 0 checks the libraries before it reports a save. Damage that precedes the command is found by comparing the cached libraries and bytecode with direct reads.

The independent test of this fix flipped bits above a loop device, and still got wrong hashes in four ways. It also found two regressions.

| Case | Fix |
|---|---|
| Kernels were compiled from damaged bytecode, and stored, before the comparison | The compiler compares first. The damaged page is no longer evicted, which hid it from the other processes. |
| A source without bytecode, or with stale bytecode | Such a source is compared too, and its bytecode is deleted after a difference. Comparing all sources took 2 s at a load of 60. |
| A module that only the command imports | The whole package is compared. |
| With an ignored SIGCHLD, a fork server restarted no worker | The launcher resets the signal. |
| A fork server that could not start again paused the job forever | `train` exits with 1 after three attempts. |

**Tests.** `tests/faults/test_shared_pages.py`, `tests/cluster/test_file_check.py`, and three in `tests/cli/test_train_command.py`.

**Cost.** A tiny job until its first step, in three alternating runs on 32 cores with a load of 70 to 140. Memory is the peak PSS of all processes.

| Workers, machines | Processor seconds before; after | Seconds before; after | MB before; after |
|---|---|---|---|
| 1, 2 | 5.7 to 6.3; 8.2 to 11.1 | 6.7 to 8.8; 7.4 to 12.5 | 285; 466 to 494 |
| 3, 3 | 6.2 to 6.7; 13.4 to 13.7 | 7.5 to 8.1; 10.7 to 11.4 | 320; 720 |
| 150, 3 | 38 to 39; 44 to 51 | 13 to 15; 17 to 25 | |

The first version forked through one short-lived process for each worker, which took 50 ms instead of 16, and 56 processor seconds for 150 workers. One such process now serves all that are due.
The check before a save reads 43 MB in 3 ms. 1,000 workers were not measured. With an unwritable kernel cache, each interpreter compiles the kernels.

## What remains

**Impossible on one host.** A bit flips in the operating system's own pages, which no process can read. Or it flips while a file without a recorded checksum is written, such as a checkout's source or a locally built interpreter.
Take another host on which that same file was written on purpose. Every byte that `train` can read is equal on both, and on the second the result is the right one for that program. The case `in-the-installed-file` is the expected failure.

**Tried, and it failed.** The first version of this page also called a flip during `pip install` undetectable. An independent review refuted that: a wheel's `RECORD` has SHA-256 hashes.
A prototype compared the sources and libraries of NumPy, Numba, llvmlite and msgspec with them. All 1,311 files of an installation by pip matched. In a fresh, intact one from conda-forge, 36 of 1,308 differed, among them libraries of all four packages.
So the check would refuse ordinary installations. Limited to those of pip, it would still refuse stripped images, and miss the bytecode, the interpreter and the kernel cache, which have no recorded hash.

**Possible, and not done.**

- With more than three machines, every third shares an interpreter. An error passes if it changes only values whose two computations both ran on such machines. One interpreter for each of 1,000 machines would need 195 GB.
- The kernels are compiled once, and LLVM's 156 MB are not checked. Compiling twice would double the 135 s of a first start.
- A dependency that only the command loads, such as PyArrow for a job's excluded values, is not compared. The caller of the API may have loaded gigabytes of other libraries.
- A damaged page that the kernel evicts between its use and the check is read again intact.
