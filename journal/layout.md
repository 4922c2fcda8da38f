# The layout of the source and the tests

**The problem.** Several hundred fixes had grown `cluster/` to 26,876 lines and `ingest/` to 17,168. Eleven utilities lay loose in the root, 30 files
compared a reader version, and 94 test files imported other test modules.

## Where the frozen readers go

Reader versions 1 to 4 must give the same hashes for as long as their bundles are audited. The plan was a `compat/` below `ingest/`.

| Option | Result |
|---|---|
| `compat/` below `ingest/`, as a complete copy | Nothing can change an old hash by accident. But CSV splitting, Parquet, number and date parsing, quantiles and vocabularies would exist twice. Not built. |
| A third package below both, for the shared parts | No copy, but most of today's reader would lie outside `ingest/`. Not built. |
| `compat/` above `ingest/` and `storage/` | Chosen. `ingest/` knows no version. A shared part that must behave in two ways takes a named rule, which `compat/` supplies. |

The import graph gave the cut: every module that depended on the old exclusions or on the streaming table reader moved. The cost is that a change to a
shared parser can change an old hash, so `tests/compat/` rebuilds bundles that the released programs wrote.

## Smaller decisions

- `codec/` could not move into `step/` while `transport/` imported its one exception. `MalformedFrame` now belongs to `transport/`.
- `transient_errors.py` went to `object_store/`, not `system/`, because it names the store's errors. `errors.py` stays in the root, since it is documented.
- The cycle of `job/spec.py` and `job/record_sets.py` had two edges. The job's hashes moved up to `job/hashes.py`, and the check of packed ranges down to `job/packed_integers.py`.
- A script moved each test helper that another module imported, with the definitions that it needs, to `tests/support/`. No test body changed.

## The extension points, tried

Each was added on a scratch branch from the architecture page, and then removed.

| Addition | Edits | Result |
|---|---|---|
| A health check for overlong steps | A new file, and one call | The simulator quarantined the right machine |
| Arrow IPC files as input | A new file of 10 lines, and one entry of `READERS` | The dataset hash of the same table in Parquet; `rebuild` worked |
| The squared error of the sigmoid as objective | A new file, and 1 to 5 lines in each of five others | It trained, exported, and replayed on another worker count |

The objective was not tried as the page first described it, which named 16 places in five packages. Reading those showed that the loss was written three times, in a kernel, in the metrics and in the
trials of `init`, and that its bounds and initial bias were elsewhere again. They are now one module, whose plain functions serve NumPy directly and Numba through `inline_kernel`.
The five remaining edits select the objective. A registry would remove three of them, but it would have one entry, and put a branch or another table into the output kernel. Not built at first.

**The registry, after all.** The objection was a guess. `build_dispatcher` chains the inlined functions, and the last one needs no comparison, so one objective compiles to no branch. The job key is
omitted at its default, and the golden hashes did not change. `benchmarks.kernels small-step`, one thread of a busy host, in alternation: 1.63, 2.01 and 1.61 million samples/s before, and 1.54, 1.91 and 1.88 after, which is noise.
The same squared error was then a module of 11 lines and an entry of `OBJECTIVES`. It trained with a pilot, and replayed on another worker count; beside it, the cross-entropy kept its golden hashes.
Predictions and metrics stay outside the registry: eight other modules take a prediction for a sigmoid, and no second range has a user.

**An independent repetition** from the architecture page alone added the Brier score, Feather files and a health check. The objective trained in all three numerics versions and with several targets, and passed an edit, a replay, a warm start and both exports.
It found two faults. A named `.feather` file was refused by a second list, that of the unsupported suffixes, which a registered reader now overrides. And a release without the objective called the intact bundle inconsistent, with the exit code of a forgery; it now exits with 2.

## Duplicates

A search for six equal lines, or lines of equal shape, gave 56 pairs in the source, the benchmarks and the shared test code, without boilerplate. Nearly all were parameter lists, imports or keyword arguments.
It missed the three copies of the loss, which are two lines each. Comparing the syntax trees of all functions found two equal bodies, both shared with the frozen readers. The one that opens a stored
format now exists once. The other decides how a range is read, so the frozen readers kept their copy at first.

A later search for equal runs of statements, of 130 characters or more, found ten. Four are two lines each, and stay. The others, the start of an HTTP site and five copies in the frozen readers, were
merged, since the frozen readers must keep their behavior and not their text. Two such functions differed only in `\d` against `[0-9]`, which is now an argument. `vulture` found one function that only tests called.

## Shortening the manual

The manual had grown from 55,000 to 72,000 words. Little of that was repetition. Most was tables with one row for each fixed bug, and the constants of heuristics, which the code states and which change with it.
The rule was to keep what a user must decide, do or expect, and every format. The removed tables are at the ends of the entries that own them. A script compared the names in backticks before and after.
That gave about 51,000 words, not the 45,000 that were the aim: the specifications of the arithmetic and the formats alone have 14,000, and the options, keys and fields another 6,000.

Comparing names missed conditions, which have no backticks. An independent comparison, sentence by sentence, found promises that had grown by losing theirs: a save needs two zones only if two are up, and spare copies need more machines than replicas.
It restored those, about 40 limits and definitions, and the two specifications that had moved here.

## What went wrong

- The kernel cache's key covers every module that a kernel imports, including `errors.py` and `system/files.py`. An edit of a docstring there costs 135 s of
  processor time, and a process that imports the kernels without `exactring compile` spends it on one core.
- Two test runs on one host chose the same port, which one of them had released for a coordinator's restart. Dividing the ports among pytest's workers
  protects only one run. A test now holds the UDP port of the same number as a reservation.
