# Can the weaker promises about leaves and spare copies be restored?

The [review of changed tests](changed-tests-review.md) lists six that are weaker than at e7e2432. This is a reading of the code and of each one's journal file; no change was built.

| Released promise or test | What restoring it in the code would do | Decision |
|---|---|---|
| Z4: the previous spare save stays until the new one has its copies | It differs only on disks with room for one spare save. There the new one could never get its copies, so the old one would age without limit, which breaks Z5 ([figures](bugs/1.19-recomputation-exceeds-a-minute.md)). | Kept: a gap of one save costs less |
| Z5: at most a minute is recomputed, whatever the disks and the network | A copy that does not fit, or takes longer than a minute, cannot exist in time. Using the reserve of three saves breaks Z6. | No fix is possible |
| Z10: exit within max(25 s, 4T) | It ends a handover that is still making progress, with copies missing. A supervisor's SIGKILL has the same effect where the limit is real. | Kept: the limit lost data |
| Z11: a paused job keeps its voters | After most voters leave at once, the job [could not resume](bugs/new-idle-leave-removes-voters.md), against M6. Transferring their votes, as in an inactive run, makes the receivers necessary for a restart, which breaks Z11 as well. | No fix is possible for both |
| A shutdown exits with 0 | Without a coordinator and notices, it [cannot be told](bugs/new-shutdown-without-notices.md) from a leave beside running machines. The one attempt [released disks without copies](bugs/new-crashed-peers-not-awaited.md). After a coordinator's crash, exit code 0 [lost data](bugs/new-replacement-during-outage-exits-0.md) too. | A known issue |
| `simulation/test_handover.py`: leavers exit within 5T if a crashed machine never returns | Until then, that history equals one in which the machine returns after 10T and must get the handover. | Kept: the short wait lost data |
