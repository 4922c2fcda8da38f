# Exclusions that end early, and a quarantine of all machines

**Open**; no fix was tried. **Found by** the independent fault test. No wrong hash was seen.

| How it showed | Cause |
|---|---|
| An excluded machine trains again under another name | `QuarantinePolicy` keys blame by name and disk id |
| With two machines, it trains again after a restart of the coordinator | Blame is in the commit record, and one usable machine writes none |
| A hang of all disks quarantines all machines until it ends | `Roster.check_heartbeats` has no majority test |

**Expected failures.** `tests/cluster/test_known_quarantine_issues.py` has the first and the third.
