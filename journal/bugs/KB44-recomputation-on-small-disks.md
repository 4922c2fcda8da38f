# More than a minute was recomputed on small disks

**Found by** a comparison of the manual's bound with its exceptions. Sizes are in saves, a machine's share of one checkpoint with R replicas. A spare copy adds 1/R.

**How it showed.** Below 4.6 to 5 saves of room there was no spare save. Up to about 6.7, each replacement left a gap. Losing all holders of a chunk then recomputed from an archive or step 0.

**Cause.** A spare save was retained beside the two published ones. [The earlier proof](../spare-save-headroom.md#the-limit) of that limit assumed that saves come faster than copies, but by default the leader can choose their interval.
The successor also had to leave three saves free, although one suffices.

**Fix.** At each save, the leader takes the first of these that fits every disk, with a quarter of a save for the ledger:

| Room | Mode |
|---|---|
| 5 + 2/R | The old spare save stays until its successor is complete |
| 3 + 2/R | *Rolling*: every save gets a copy, and saves are 6T apart. If a save is forced, the last complete one stays beside the recent ones if [4 + 2/R](forced-saves-on-small-disks.md) fit. If two saves find the newest without its copies, the mode is off for 24T |
| Otherwise | The earlier rules |

The first version rolled as soon as one disk was small, and retained no older save. The independent test of the fixes showed that two staggered losses then dropped the only complete one, where the earlier rules had kept it.
So the mode is not used if most disks of a larger cluster have more room, and it keeps the complete save where that fits.

Share of the time in which the newest checkpoint with spare copies was over a minute old, in the simulator (4 machines, R = 3, one seed): 0 from 4.0 saves on, and 74% at 3.8. With 7 machines and R = 2, it was 0 from 4.6 on.
Four real workers on tmpfs disks of 4.3, 5.2 and 6.3 saves ran for 100 s each with T = 2 s. That age was at most 6.1T, 6.1T and 8.9T, where a minute is 12T, and the fullest sample was 3.8, 3.8 and 4.7 saves.

**Tests.** `tests/simulation/test_rolling_spare_saves.py`.

**Cost.** On such disks `saved_step` advances every 30 s, so a crash of all workers repeats up to 30 s of training.

## What remains

A checkpoint outlives any R machines only with R + 1 copies of every chunk, and a recomputation takes all chunks from one step. So a spare save takes 1 + 1/R, and stays until its successor is complete.
Besides, the two published saves stay until the next is published, and nothing is overwritten.

| Case | Why |
|---|---|
| Less than 3 + 1/R | No fix on the disks. Three saves are on the disk at each publication, and one of them needs its copies |
| From there to 3 + 2/R | The attempt below failed |
| From there to 3.25 + 2/R | The reserve, below |
| Saves are forced over three times faster than they are copied, with less than 5 + 2/R | No fix on the disks, as shown below |
| They are forced two to three times faster, with less than 5 + 2/R | The attempt with a third interval failed |
| They are forced up to twice as fast, with less than 4.25 + 2/R | The save that waits for its copies and its predecessor need 4 + 2/R, and the reserve. With that room, it is [fixed](forced-saves-on-small-disks.md) |
| One copy of the state takes C > 30 s | No fix while the steps go on. Just before a copy is complete, the previous one is 2C old, and copies in parallel share the same links. Stopping the steps would cost more time than the recomputation that it bounds, and a recomputation loses no data |

The first and fourth case are expected failures in `tests/simulation/test_known_copy_issues.py`.
"No fix on the disks" assumes whole copies. Erasure codes were not tried, and copies in memory are [not ruled out](#the-attempt-spare-copies-in-memory).

### The attempt: delete the older save's copies before that save

The leader rolled from 3.25 + 1/R on, and had the older save's spare copies deleted as surplus once the newer one had its own. In the simulator, with copies of 2T and one seed:

| Machines, R | Room | Highest age, without and with it | One save is forced just as the copies end |
|---|---|---|---|
| 4, 3 | 3.62 and 3.65 | The whole run; 8.3T | A disk is full |
| 4, 3 | 3.7 | The whole run; 8.3T | It fits, in the reserve |
| 3, 2 | 3.85 and 3.95 | The whole run; 8.3T | A disk is full |
| 7, 2 | 3.9 | The whole run; the same | There is no spare save |
| 7, 2 | 4.1 | The whole run; 8.8T | It fits, in the reserve |

No order of deletions avoids that. Just before the last copy, the disk has 2 + 2/R, and needs all of it for the bound. Up to that moment, two histories are equal: one goes on quietly, and in the other a loss, a notice or an archive forces a save.
The second then has three choices. The write fails, which quarantines the machine and can pause the job, as in [8.17](8.17-archives-fill-unequal-disks.md). The save waits, and with it the replicas of a lost machine ([KB43](KB43-lost-replicas-wait.md)) or a short notice. Or the older copies go, which is the gap.
So the bound cannot be promised in this range. It could hold between faults, by the third choice. But a worker would then have to delete chunks during a save, without the leader's word on which are spare. I undid the attempt: a full disk is worse than a recomputation.

### The reserve

With no quarter in reserve, the simulator kept the bound at 3.75 on four machines, and at 3.85 on eight, with 0.08 and 0.18 saves free at the peak. But its disks hold only chunks.
On a real one, the ledger, the logs and the shard cache grow between the leader's measurement and the peak, and equal measurements precede a disk that then fills and one that does not. Any reserve leaves such a range; a smaller one only narrows it.
For 300 million parameters on 64 machines, the quarter is about 28 MB.

### Forced saves

Let the saves be forced I apart, by `--save-interval` or by archives, and let the copies of one take C > 3I. Take the moment before some spare save S is complete. Its predecessor is still needed. Three saves have been begun since S, so the two published ones and the next are all later than S.
That makes five saves and two sets of copies. With less room, one of four things must go: the predecessor, which leaves a gap; S, and then no spare save is ever complete; one of the two published saves, which the manual says each machine keeps; or a forced save, which it promises too.
The last two protect saved steps, and the first only bounds a recomputation, so the first goes. Erasure codes would need less room, but they are another storage format.

### The attempt: a third interval for the copies

By that count, 4 + 2/R holds until the third save after S begins. So the leader kept S when the second was published, instead of dropping it, and counted one more incomplete save.
With 4 machines, R = 3, an interval of 0.8T, room for 5.0 and 5.4 saves, and copies of 1.8T, 2T and 2.6T, a disk was full in three of the six simulations. The other three still had an age of over 21T.
That publication is the leader's last word before the workers begin the next save by their own timers. Two histories are equal up to it: in one the copies end, and the predecessor is deleted, just before that save, and in the other just after it.
Keeping both fills a disk in the second, and dropping one leaves a gap in the first. I undid the attempt.

### The attempt: spare copies in memory

All of the above counts only disks, as the independent check of these proofs pointed out. So in a prototype in the simulator, each copy beyond the R replicas stayed in the receiver's memory, took no room, and was listed with the copies on its disk.

| Check | On disk | In memory |
|---|---|---|
| Highest age with room for 3.4 saves (4 machines, R = 3, copies of 2T) | The whole run | 8.4T |
| Fewest durable copies of a stopped job's saved step: at first, and after three losses 20T apart, each with a replacement (5 machines) | 4, 4, 4, 4 | 3, 2, 1, 0 |

The repair counts a listed copy as durable, so it replaced each lost replica by another copy in memory. The deletion of surplus copies and the handover read the same listing.
A safe version needs a second kind of copy in all three and in the protocol, and a memory budget, which the leader does not have. A restart of a worker would still open a gap.
That is a new storage tier, and this failure does not prove it impossible. I dropped it: a mistake in it loses a saved step, and all that it saves is a recomputation.

### A chunk that is most of the state

The rules count a machine's mean share of the spare copies. In the simulator's smallest model, one chunk is several such shares. The independent review found that with room for 5.5 to 7 saves on eight machines, that chunk got no spare copy, and the status gave no reason.
It takes a disk whose free space is within a few chunks of these limits. I did not try to fix it.
