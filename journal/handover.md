# The handover on SIGTERM

## Problem

After SIGTERM a worker waited for one save and exited. For one machine that suffices. When a third of 64 leave together, some chunk has all three
holders among them nine times in ten, and the save is on their own disks. Their votes left with them too.

## Options

| Option | Verdict |
|---|---|
| Copy the newest save to the remaining disks, then exit | Training goes on meanwhile, so the steps since that save are recomputed. Stopping the training instead costs the whole copy time. |
| Start the next generation without the leavers, and let it fetch from their memory | One change. But a source must be a member: it serves a generation's chunks only once it has begun that generation, and its link errors are reported by rank. |
| A generation in which the leavers compute but hold nothing, then one without them (chosen) | Two changes, of which the second moves no chunk. It needs no new transfer: it is a prepared change with other inputs to the placement. |

Only the placement, the voters and the repair know of leaving machines, through one set of names.

## Within 30 s

Late in the weekly job, a third of 64 machines have a third of all archives' copies: more than a gigabyte for each remaining machine. So during a
notice the repair copies only chunks that would be left with fewer than two copies. With four copies that is a ninth of the chunks. The rest follows later.

## What went wrong

- A new leader released every leaver at once, because it had not heard of two machines that stay. The simulator found it with a failover
  in the middle of a notice. A leader now waits one failure timeout before it gives up.
- If one of two zones leaves, the chunks move into the other, while the generation still has two zones. A save would wait for a second zone forever.
  It now needs two zones only if every chunk has holders in two.
- An idle run does not shrink its voters on a leave. Otherwise a shutdown, one machine after the other, would leave the last two as the only
  voters, and a restart would need exactly those.

## Abandoned saves

A save that was written but never published stayed on the disks until later saves were published. On disks with room for 3.75 saves, one crash
during a save left no room for the next one, and the job paused for good. A generation now first deletes the saves after the recorded step.
That is safe only once the leader has published in its own epoch: before, a later leader could still adopt an unseen record that names such a save.
So a start from disks waits for that publication.

The first version let every worker delete, if its machine had promised no later epoch. The simulator broke it in 2 of about 4,000 histories: a paused
worker woke up, read the start of a generation that was long over, and deleted published saves that another worker of its machine had written since.
Now a locked file records the highest generation that a machine has begun, and only the worker that raises it deletes.
