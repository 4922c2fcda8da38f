# A takeover without the run's witness answered a step after the end

**Found by** the independent review of [other-stores.md](../other-stores.md). L took over without the run's `--backup`, and published step 100. The first coordinator returned to empty disks under its voters' names, and finished. L then answered 100 again.

**Cause.** L withheld only if the run had `--retire-after`, but empty disks let a leader skip its voters without that option.

**Fix.** L withholds if it has another store, and lacks the backup or output of its record. Without `--retire-after`, the other leader has no proof and shows only the last step, so L may show that too, and `retire` needs no option.

**Limit.** A run that had only a `--store` keeps the bug. The first version withheld there too, and so broke the recovery from a lost etcd; [other-stores.md](../other-stores.md#what-remains) has the histories.

**Tests.** `test_leader_without_the_witness_shows_no_step_after_the_earlier_store_has_finished`, `test_leader_without_the_witness_finishes_a_run_without_retire_after`.

**Cost.** After a lost store and a change of those options at once, `saved_step` is null and nothing is backed up until one `retire`, or the last step.
