# A new run begins on two empty machines beside a shared `--output` (open)

**Found by** the earlier tests of the core. Without `--backup`, the store is lost, the run's machines are down, and two empty ones connect. A reader saw step 87, and then step 0 under a new `run_id`.

**Cause.** A first term writes no record beside `--output`, and a record of a run that nothing else knows is ignored.

**The attempt.** Two lines: `record_voters` also wrote a new run's first record, and `list_backup_records` kept unknown runs, as it does for a backup. We ran the real programs with T = 2 s, killed everything after step 74, emptied the coordinator's and both machines' directories, and repeated the commands.

| Options | Without the change | With it, for the 45 s that we waited |
|---|---|---|
| `--output` | A new run | `paused`, asks for `retire --accept-unknown-saves` |
| `--output --retire-after 3` | A new run | The same |

That prevents the new run. But these inputs are also those of two legal histories, and it stalls both:

1. An unattended job has lost its store and all machines. It must finish, and `--output` has no ledger or checkpoint to resume.
2. An operator has emptied the directories to start again. [The manual](../../docs/guides/operations.md) says that a job of which no machine has a copy begins at step 0, and so did that of 0.2.0. A backup is a visible input of the command; this directory is hidden, and `--output` itself is still empty.

The old machines are down or gone in all three, so no message tells them apart.

**Variants.**

| Variant | Why not |
|---|---|
| Begin the new run, and withhold its steps until it passes the recorded one | In both runs of the attempt the record had step 0, while readers had seen 76 and 115. A current step needs a write to `--output` before each publication, so an outage of that storage would pause the job, which the manual rules out. |
| Withhold until the last step, or wait only without `--retire-after` | History 1 finishes. History 2 still has no status, ledger or export without a `retire` of machines that no longer exist. |

Neither variant was built. The three histories show that every rule makes history 2 wait or begins the new run, and no more than that: the second variant is a possible rule, at the cost of that wait.

**Result.** The change is not kept. The new run has a new `run_id` and the same hashes, and the old directories are refused, not overwritten.

**Test.** The `empty_machines` case of `test_step_does_not_move_back_without_any_evidence`, an expected failure.
