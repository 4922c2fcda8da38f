# A hung or failing mount blocked the coordinator, or failed its job

**Found by** the independent test of unattended jobs and a review of its finds (13.2 to 13.6, 13.8 and 13.9).

**How it showed.** While the mount of `--backup`, `--output` or `--validate` hung, a coordinator never opened its port, froze at the job's end, never ended an export, or never answered `stop`. If the mount returned errors at the start, it exited with 2.

**Cause.** Typer calls `stat` for each path option, paths were resolved on the main thread and the event loop, and both child processes were awaited without a timeout. Two checks at the start knew only the outages of an object store.

**Fix.** These options, and `JOB`, which may be a backup, are parsed without a system call, and resolved once with a timeout. Every call on them runs in a thread or a child, beside a `stat` that must answer within 15 s. A timeout for the whole call would fail a large export.
A cached `stat` can hide a hung read, so a child that uses neither processor time nor I/O for 300 s (export) or 120 s (validation) is ended too. `is_transient_error` decides what is an outage.

The independent test of this fix found that a full disk at `--output` had become an outage, and that the check was not repeated after one. A full or read-only disk is refused again, and the whole check runs once `--output` answers.

**Tests.** `test_hung_paths.py`, `test_an_output_on_a_full_or_read_only_disk_is_refused`.

**Cost.** A hung mount delays the start by up to 16 s for each option.

A leader now reads `--output` again before it begins a run. So [the script for 13.5](../shared-scripts.md) no longer reaches an export.
