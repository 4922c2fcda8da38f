# Design review

## Problem

The packages were written in parallel against agreed interfaces. That can leave the same logic in two
places, and files that grew by one fix at a time. The review was not to change a ledger, a stored format,
a bound or the speed of a kernel.

It used a search for repeated runs of six lines, a list of top-level names defined twice, vulture, and
a syntax-tree scan for function bodies above 38 lines and conditions of three lines or more. The search for
repeated lines found none of the real twins, because each had been written independently, with other names.
Reading the files that share a concern (renames, locks, LLVM vectors) found them.

## Findings and changes

| Finding | Change |
|---|---|
| `leader.py` (359 lines) dispatched events and also worded the status. | `reporting.py` has the wording, as functions of a `TermState`. About 250 lines remain. |
| `recovery.py` (313 lines) kept survey answers and three timers beside the succession of generations. | `survey.py` and `pacing.py` own that state. About 250 lines remain. |
| `cluster/` had 23 loose modules, and nothing stated their order. | `launch/`, `disk/` and `network/`; the server joined `coordinator/`. A second import contract covers every module. It held without a changed dependency. |
| Locks were split between `files.py` and `run_directory.py`. | `locks.py`. |
| `prepare` and `export` each staged a directory. | `files.stage_directory`. An export's temporary directory now ends in `.tmp`, not `.partial`. |
| LLVM broadcast and shuffle existed three times, resize twice. | One of each in `kernels/ir/intrinsics.py`. |
| `ring/transport.py` had both the framed socket and the handshake. | `ring/connection.py` has the socket. |
| The tests built etcd's command line twice. | `build_etcd_command`. |
| About 25 conditions were spread over lines by the formatter, and about 25 private functions had a bare verb as their name. | Named terms; a verb and a noun. |
| One unused random stream, `MOMENT_ROUNDING`. | Removed. The other streams keep their numbers, which are part of the format. |

Every other report of vulture was a callback, a serialized field, or a method that tests use as their reference.

## Evidence that behaviour is unchanged

- The split of leader and recovery: a hash of every action, and of the status after each event with an action,
  is equal before and after for 165 seeded histories of the simulator, over six scenarios.
- The shared emitters: the 31 entry points of the model, optimizer, hashing, packing and sparse rows compile to
  the same sequence of instruction mnemonics before and after, on a host with AVX-512 VNNI. They were not timed again.
- The golden hashes and golden bundles pass, and the checker still catches every planted bug.

## Decided against

- **Merging the checker's readers with the product's.** `tests/faults/disks.py`, `traffic.py`, the integer
  references and `scripts/check_model.py` repeat parsing and hashing on purpose: shared code would share its bugs.
- **One process launcher and one `wait_until` for tests and benchmarks.** Command tests kill only the parent, to prove
  that no child outlives it. Fault tests signal whole process groups inside namespaces. Benchmarks poll slowly, so as not to
  disturb the measurement, and tolerate an absent coordinator. One function would need a flag for each difference.
- **One vector type.** `kernels/ir/lanes.py` builds the body of an intrinsic, `kernels/ir/vectors.py` is called from
  kernel code, and `ring/blocks.py` has 64 lanes of any width on raw pointers. Merging them changes the generated code
  of every hot loop, for little less source.
- **Splitting kernels of 40 to 50 lines**, such as `scan_stream`, `round_deltas` and `pack_values`. Passing arrays to a
  subroutine can cost reference counts in the inner loop (ring-packing.md), so each split needs its own measurement.
- **Regrouping `data/`.** Raw input and fitting already have packages, and each loose module has one job.
- **Sharing option lists between commands.** Typer reads options from a signature. Their types and help texts
  are shared already, and a decorator that rewrites signatures would hide what a command takes.

## Second review, after commit 8639098

A search for repeated runs of six lines listed 64 pairs. All 42 that it did not mark as boilerplate were read.

| Finding | Change |
|---|---|
| Training and the replay of an interval each built the first and the later ledger entries. | `step/ledger_entries.py`. |
| `cluster/disk/history.py` also had the checksummed, append-only files. | `blobs.py`. |
| Constants such as `REPLY_TIMEOUT = 12` were multiples of a timeout, not durations. | They end in `_TIMEOUT_FACTOR`. |
| Each release's tests repeated the same four checks. | `test_every_release.py`, with the archive as a parameter. |
| Two next-job tests, and two pairs of integrity tests, repeated their steps. | Shared functions, with the same options, order and assertions. |

The other pairs are imports, Typer's option lists, kernel signatures, keyword arguments, the deliberate copy in `scripts/check_model.py`, and
fault scenarios that begin alike but test other faults. Vulture found no dead code: its reports are callbacks, and tuple fields that are read by position.

**Compatibility.** The tests had archives of both releases, each with a run of 17 machines. They had no stored example of a constraint, a column selection,
an input rate, a packed or bitmap exclusion, a warm start with new keys, spare saves, a backup or a parallel replay; `release-3.tar.xz` has them all. The
commands and the float examples of 2dec89c had not been run either. The first version of that archive had 996 ranges where 1,001 are needed for packing, so
a test now asserts that the keys are there.
These tests then showed that refusing an undeclared `-999` breaks a released `prepare` command on such data; they now follow the upgrade step.

**Left.** `kernels/`, `numerics/model/`, `ingest/`, `ingest/fitting/` and `ingest/tables/` have more than 15 files, and so do several directories of tests.
Regrouping the source changes the imports of about 130 files, which were being edited. The transcript in docs/internals/fault-model.md is still typed; a test checks only its message names.

**The manual.** The examples of the README and the user pages ran from a fresh installation, in a private network namespace: a TLS cluster, three etcd members and
the replacement of one, SeaweedFS, a resumed backup, a parallel replay, `systemd-analyze verify`, and Slurm with four node daemons, of which one was set to `DOWN`
during training. Two failed. One job excluded by a column that the page's `prepare` had not made a key, and one `grep` assumed the first vocabulary. The
benchmark commands and those for real machines were not run again.
