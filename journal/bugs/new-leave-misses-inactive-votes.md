# A leave did not count all votes in inactive runs

**Found by** the independent test of a machine's lifecycle, which deletes the disk of every machine that exits with 0.

**Cause.** Three places decided whether a machine still votes, each from a part of the records. All three were right once the current job had published a record, which lists every run.

| Place | How it showed | Fix |
|---|---|---|
| The check without a leader read each inactive run's own record, and skipped exported runs | Week 2 adopted the unexported week 1 on new machines, and was exported. They got SIGTERM while week 3 waited for `--min-workers`, and exited with 0. Week 1 then needed `retire`. Without the export, they exited with 6. | It merges the entries of all records and of the machine record, as a leader does. |
| A leader without a record released a machine as soon as its copies were confirmed | Week 1's machines got SIGTERM 3 s before week 2's last machines started, and exited with 6 after 1.3 s. d4ffc713 exited with 0. | It waits for its first record, for the same 4T as for a missing quorum. They exit with 0 after 9 s. |
| The list of unmoved voters was empty as soon as the leader had decided on an adoption | It would have defeated the second fix: that decision is only in the leader's memory. | The former voters count until a write quorum of them has stored the adoption. |

By reading, the check without a leader also ignored `zone_members`, which a leader replaces before a release. It counts them now.

**Cost.** If the next job does not start, exit code 6 comes after 20 s instead of 1.4 s.

**Not changed.** Moving a vote needs writes on most voters' disks. With three disks of 0 free bytes, with or without a run switch, all three machines exit with 6 after 20 to 26 s, and the run is whole once there is space.
After a switch, their workers cannot even start, so they learn of no replacement and copy nothing. d4ffc713 exited with 0 there.

**Tests.** `tests/cli/test_leaves_before_first_record.py`.
