# When and how to save

## Problem

All holders must copy the same step, no step may wait for the coordinator, and saves must stay a small share of
the time from a 3 ms step to a 1 s step.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who picks the step | The coordinator names a future step: it must guess the step rate, and a late message misses. A fixed step interval: wrong for most jobs. | Each worker puts BUSY, EARLY and OVERDUE bits in the step's notes, and all apply the same rule. |
| Cadence | Every 30 s: short runs would publish nothing, and a total outage loses 30 s. | 60 times the measured processor cost, at least 4 times the disk time, between 0.25 s and 30 s. |
| Files | One per chunk: 4,400 fsyncs per save of the weekly job, times three. | One per worker and save, with an index; chunks are addressed by state hash. |
| Manifest | Stored like a chunk: needs a second round of writes and its own repair. | Sent with the record to every machine: 140 KB for the weekly job. |
| Stuck disks | A deadline for the whole save: depends on model size and disk speed. | A watchdog on progress, with an fsync every 64 MB. |

The first cost estimate counted only the copy and the save thread's processor time. With 64 workers on 8 cores it
saved every 2 to 6 steps, at about 10% of the time instead of 1/60: the collective check of the compute weights
before each save was missing from it. The estimate now includes that check's wall time.

A restart would save the same step again. The worker reads its disk's copy instead, and writes only the chunks
that fail, which also repairs corrupt copies of the head.

## Deleting beside writing

Two fault tests each failed about once in several full runs, and neither did when it was repeated alone. Both causes were in the deletion of old steps.

| Symptom | Cause | Fix |
|---|---|---|
| A machine in a crash loop kept the manifests of five superseded saves | The record that adds a voter again has no new save, so its publication frees nothing. The deletion compared the old record with the new one, and after that publication no record named the old steps. | The deletion lists the directory, and depends only on the stored records. So it also completes one that a crash interrupted. |
| A machine behind a 4 Mbit/s link was quarantined for "No such file or directory" | The cause is inferred from the files' times: a commit needed seconds to arrive, and wrote its manifest while the machine's new generation deleted that step. A listing has the same race. | A step that disappears counts as deleted, which it could have been a moment later anyway. |

Taking the history's lock for every deletion would also have closed the second race. But a generation would then wait for a voter's blocked `fsync`.

The second failure had been repeated alone 84 times without effect. It came back in the first run of all fault tests beside other load, with the directories of failed tests kept.
Each race now has a test that forces its order.
