# A damaged coordinator stalled the job without an error

**Found by** repeating the [bit-flip campaign](../bit-flip-campaign.md), and by its new target `small`, which flips the leader's own numbers and flags.

| Symptom | Cause | Fix |
|---|---|---|
| A status without workers; 2 in 1,400 trials | A flipped field name or limit in the decoder. Each connection was closed for an "invalid" message. | A new process decodes a refused message. If it can, the coordinator exits with 1. |
| Nothing is published, and the watchdog is silent; most stalls with `small` | The repair lists the disks about every 12T, and each answer counted as progress. The test had lost the first save, before any listing. | Only messages for which a publication can wait count. |
| The same, after a flipped connection id | One worker missed a publication, so the others no longer waited. | One waiting worker suffices, if no other is still writing. |
| A job that stays paused; planted | A flipped option | The options have a checksum, and the coordinator exits with 1. |

**Rejected.** Counting invalid messages: any peer could then end a healthy coordinator. Ending the term of every long pause: a new leader without a quorum knows less than the old one.

**Tests.** Three in `tests/cluster/test_damaged_coordinator.py`, and the first of `tests/cluster/coordinator/test_abnormal_ends.py`.

**Cost.** A refused message starts a process, at most every 10 s. The watchdog no longer counts while a save waits for a second zone.

**Later.** [Flipped flags, and the names in the coordinator's own messages](KB29-flipped-flags-and-names.md).
