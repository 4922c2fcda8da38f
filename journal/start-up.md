# Start-up of a local cluster

## Problem

`train` has to bring 1,000 workers to their first step within 60 s, at 100 MB each. One interpreter
with Numba is about 200 MB resident, and takes about 1 s to load its 47 kernels from a warm cache.
One interpreter per worker would take 1,000 core-seconds, at 67 MB of private memory each before any
model state. All figures here are from a 32-core host that other jobs kept at a load of 25 to 60.

## Import once, then fork

The parent imports, runs the known-answer test, calls `gc.freeze` and forks. An idle worker then has
7 MB of private memory, and costs about 12 ms of CPU to fork and 14 ms to connect.

| Workers, 5M model (`python -m benchmarks.start_up`) | First step | Largest sampled PSS |
|---|---|---|
| 8 | 2.1 s | |
| 64 | 2.7 s | 31 MB |
| 256 | 6.2 s | 27 MB |
| 1,000 on 16 cores, three runs before the longer timeout below | 26 s, 34 s, 41 s | 25 to 29 MB |
| The same with it, two runs, one generation each | 37 s, 92 s | 26 to 31 MB |

The 92 s run missed the target. Its coordinator started after 35 s instead of the usual 2 s, before
any worker was forked; the cause was not found. Two more runs before the change finished
without a `training_resumed` event, so their first step was not timed.

The forks are serial, and take about 10 s of that. A supervisor per machine would fork three ways,
but `cluster.json` would then need reports from each; one parent was kept.

The parent is a new interpreter, never the caller: a fork of a notebook, or of a process that has
loaded PyArrow, would inherit locks held by threads that no longer exist. That costs one interpreter
start, and removes the need for a main guard. The parent also owns the listening socket, so the URL
survives a coordinator restart. Each child sets `PR_SET_PDEATHSIG`, so SIGKILL leaves nothing behind.

## Healthy workers were declared lost

At 62 workers a core, a start often needed a second generation, after a worker was "lost".

| Change | Result with 1,000 workers, alternating runs |
|---|---|
| None | Exit after 31 s and 42 s; one of two runs needed a second generation |
| Workers at nice 10, so that the coordinator gets its share | Exit after 55 s and 37 s; one of two runs needed a second generation |

The guess was a starved coordinator; priority did not help, and was dropped. What remains is that a
worker with a sixtieth of a core is late with its own heartbeat. `train` now lengthens the default
failure timeout in proportion above 16 threads a core. Two runs since then needed no second
generation, which is weak evidence. A kill is still noticed at once, by the socket.

## Cold cache

| Compilation of the worker's kernels | Time |
|---|---|
| In import order | 38 s |
| 12 helper processes that claim kernels by file lock | 12 s |

No kernel takes more than 3 s, and the packages import each other, so the unit of work is a kernel
and not a package. A helper imports with compilation deferred. A deferred kernel that another kernel
calls is compiled first with its declared signature: a lazily typed callee could have put different
integer conversions into the cache.

## Quick commands

Importing httpx took 0.24 s, half of what `status` may take, so the client uses `http.client`.
`--help` takes 0.2 s and `status` 0.35 to 0.39 s. A test checks that neither imports NumPy, Numba,
PyArrow, aiohttp or httpx. On the directory of a stopped 40,000-step run `status` took 0.59 s, because
it decoded the whole ledger for its last entry. It now decodes the last line only.

## A cache that can be copied

Numba keys its cache by the source's path and modification time, so a second installation, or a copy of the cache on
another machine, compiled everything again. A read-only cache was ignored, because loading took a lock. And the marker
that `compile` wrote named its list of modules, which differed from a worker's. Now each kernel is one checksummed file,
keyed by source content, processor and compiler versions, and the marker is per module. The helpers are forks of one
importing process, and only as many as there are missing kernels, cores and 700 MiB shares of the cgroup's memory. One
process that compiled everything peaked at 560 MB.

First start on one core of an idle AMD EPYC host, with an empty cache
(`taskset -c 3 exactring train tiny.toml --run-dir run --until-step 1`), in alternating runs:

| Variant | Time |
|---|---|
| Numba's defaults | 80 s, 82 s, over 85 s |
| No C wrappers, and rare garbage collection | 75 s, 80 s, 81 s |
| A filled cache (one run, busy host) | 4 s |

The target of a minute is missed. The gain was expected to exceed 8%, the collector's share in a profile, but it is
within the noise. In that profile, optimizing and emitting the entry points took 24%, and the same for helper functions
28%, although those are compiled again inside each caller. Most of the rest is Numba's typing and lowering. Skipping the
helpers' machine code would save 11%, but needs changes to Numba's internals and would not reach the target either.

So small machines use a copy of a peer's cache. Fetching it automatically was rejected: the entries are pickles with
machine code, and nothing from the network is unpickled or evaluated.

## Unused imports

`import exactring.api` had grown from 2.1-2.5 s to 3.0-3.4 s. `python -X importtime` showed no single cause: 101 kernels, 0.26 s for SciPy, which Numba imports if it is installed,
0.31 s for pandas, which PyArrow imports likewise, and 0.37 s of garbage collection. `init` loaded 51 kernels, of which 41 serve only its trials, and a large dataset has none.

The trials are now imported when they run. `init`, `export`, `verify` and `coordinator` hide the two packages and pause the collector during their imports, as `prepare` did already. The API cannot, since the process is the caller's.

| Processor seconds, tiny job, alternating runs on two busy cores | Before | After | Changes |
|---|---|---|---|
| `init --trials 0` | 2.50, 2.64, 2.46 | 0.94, 0.99, 0.74 | Both |
| `export` | 1.69, 1.94, 1.68 | 1.16, 1.02, 1.04 | Packages and collector |
| `verify` | 1.86, 1.77, 1.74 | 0.95, 0.91, 0.79 | Packages and collector |
| `coordinator`, until it refuses an option after its imports | 2.63, 2.67, 2.54 | 1.60, 1.46, 1.70 | Packages and collector |
| `import exactring.api`; d4ffc713 took 3.36, 3.32, 3.14 | 3.94, 3.70, 3.10 | 3.03, 2.74, 2.51 | Trials |

Later `PrepareResult` moved to a module of its own, so that the stages of `prepare` load when it runs. The API also pauses the collector during its import, and restores its state. The median of nine concurrent imports
took 2.08 s of processor time (1.84 to 2.36): 2.31 without the pause, 2.33 with the stages, 2.57 before both, and 2.54 in d4ffc713.

The API still loads the kernels of scoring, because it exports `Model`. Loading each kernel at its first call would remove that, but a worker's
forks share the kernels that their parent has loaded, so it was not tried.
