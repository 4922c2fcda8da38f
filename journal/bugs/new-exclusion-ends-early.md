# A machine that was excluded for wrong results trained again

**Found by** the independent fault test. No wrong hash was seen.

| How it showed | Cause | Fix |
|---|---|---|
| It returned under another name | `QuarantinePolicy` keys blame by name and disk id | Blame moves to the disk's new name, when the machine connects and when a leader restores the blame |
| With two machines, it returned after a restart of the coordinator | Blame is in the commit record, and one usable machine wrote none | While only one machine is usable, an excluded voter still stores commit records |

The second fix saves no step with that machine: it joins no generation, and the job stays paused. Its records have checksums like all others.
If its disk fails or hangs, it stops voting, so a `stop` does not wait for it.

**Limit.** A leader that dies between the exclusion and its record leaves only the first blame.

**Tests.** `tests/simulation/test_machine_exclusions.py`.
