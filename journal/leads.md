# Leads of the independent tests

Each lead was seen once or only read in the code. The attempts below used the real programs on one host, most of them at three to four times more
load than cores, so their durations are upper bounds. A link names the bug's own file.

| Lead | Outcome |
|---|---|
| Healthy machines are evicted when two jobs share their cores | Not reproduced: two jobs of four machines each ran on four cores for 240 s without a quarantine. |
| A long ledger looks like a stuck disk | Fixed for [voters](bugs/6.17-long-ledger-election.md) and for [joiners](bugs/new-ledger-copy-looks-like-stuck-disk.md). With 990,000 entries (1.1 GB), the coordinator's own write also timed out in one of two runs. That ended a term; the next one finished. |
| 185 archives of 16,000 chunks block the leader's event loop | [Fixed](bugs/new-archives-block-event-loop.md): `/healthz` took up to 3.9 s while the archives were copied. No machine or term was lost for it, with the default store; etcd's lease of 4 s was not tried. The attempt showed [another bug](bugs/new-queued-archive-counts-as-lost.md). |
| The lease is not renewed while the ledger is read | [Fixed](bugs/6.17-long-ledger-election.md) |
| A coordinator needs 35 s to start | Reproduced, and left as a matter of speed: `--resume` took 16 and 27 s with those archives, and 51 and 80 s with that ledger. |
| `--store sqlite://FILE` renames a foreign file | [Fixed](bugs/new-sqlite-store-replaces-foreign-file.md) |
| An S3 object is accepted as `--output` | [Fixed](bugs/new-output-is-an-existing-object.md) |
| A denied DeleteObject stops archive uploads | [Fixed](bugs/new-denied-deletion-stops-archives.md) |
| A cross-site GET; an invalid gzip body | [Fixed](bugs/new-cross-site-get.md) |
| A worker process that alone gets SIGTERM | [Fixed](bugs/new-terminated-worker-not-restarted.md) |
| `stop` on a worker's directory | [Fixed](bugs/new-stop-on-worker-directory-blocks.md) |
| A second `stop` | [Fixed](bugs/new-second-stop-forgotten.md) |
| A finished job's `machine_count` | Reproduced: it stayed 4 after two machines had left and three had joined. It is that of the last generation, which the manual now says. A live count would make the final status depend on which workers have exited. |
| With altered data, no reader sees `failed` | Reproduced: the coordinator exits with 2 and names the file, which is the documented end. The failure is not stored, so that repaired data resumes. `status` [now reads it from the event log](bugs/KB53-failure-and-event-not-stored.md). The [Slurm script](bugs/new-slurm-exit-code.md) passes the code on. |
| A clone with several workers splits its chunks | Not reproduced since [its neighbour's fix](bugs/6.24-cloned-disk.md): in three simultaneous starts with killed workers, only one disk got new chunks. |
| Interval reports have no version | [Fixed](bugs/new-interval-reports-lack-version.md) |
| A machine confirms its own mismatch | Fixed [after a restart](bugs/new-machine-confirms-own-mismatch.md) and [on one host](bugs/new-replay-confirms-own-flipped-bit.md) |
| `rebuild`: the date order; `.txt` and `.json` files | [Fixed](bugs/new-rebuild-deleted-record-decided-notation.md); [fixed](bugs/5.19-rebuild-deleted-or-renamed-file.md) |
| A job's exclusion after a miss of `prepare` | [Fixed](bugs/new-job-exclusion-after-prepare-miss.md) |
| A parent directory of mode 0711 | [Fixed](bugs/new-unreadable-parent-directory.md) |
| Another user's kernel cache | [Fixed](bugs/new-foreign-kernel-cache.md) |
| A full disk | Fixed for [`credentials`](bugs/new-credentials-full-disk.md) and [`TMPDIR`](bugs/new-full-tmpdir-fails-train.md). `coordinator` names the cause, and exits with 1 or waits. A worker logged a traceback at each restart, and now logs one line. `train` exits with 1, but points to a log that it could not write. |
| A read-only disk at the start | Fixed for [`worker`](bugs/new-read-only-disk-at-worker-start.md) and [`coordinator`](bugs/new-read-only-disk-at-coordinator-start.md) |
| Damage in etcd's values | Flipped, cut, empty, random and mistyped values, each with a restart of both coordinators: 13 of 14 cases resumed, and no read moved back or had a wrong hash. The other is [fixed](bugs/new-stored-epoch-out-of-range.md). |
| Damage in `runs/` | No bug: with one flipped bit in each of nine files on one of two machines, the run resumed with its id and hashes, and exported every archive. |
| Damage in a parallel replay | No bug: each file of a stopped replay was flipped and cut. With `replay.json` or `intervals.msgpack` it asks for a new directory. With any other it is `complete`, and exports the same model. |
| Many revisions | No bug: after 60 edits, the run, its backup and a new run had one chain hash. Both bundles replayed, and carried all 600 excluded records over. |
| etcd's size limits | No bug: 2,000 archives needed about 160 MB. At a quota of 8 MB the status named the cause, and the job finished with the reference's hash after the alarm was disarmed. |
| Partitions and TLS during a replay | No bug: 4 partitions of a parallel replay and 12 of a ring, both with TLS. Each was `complete`, and its step never moved back. |
| Malformed messages from the coordinator | A ring worker reconnects. That of a parallel replay is [fixed](bugs/new-malformed-interval-reply.md). Well-formed messages with false content were not tried. |
| A mount with `lost+found` | [Fixed](bugs/new-replay-refuses-new-file-system.md) |
| A backup without `backup.json` | [Fixed](bugs/new-backup-without-marker.md) |
| `predict` to a bind-mounted file | [Fixed](bugs/new-bind-mounted-output.md) |
| Two validators delete each other's checkpoint | Not tried: `best/` [has a lock](bugs/new-second-train-replaces-best.md) now. |
| `compile` trusts its marker | [Fixed](bugs/new-compile-trusts-marker.md) |
| `worker` accepts a `train` directory | [Fixed](bugs/new-worker-blocks-train-directory.md) |
| An export that overlaps an edit | [Fixed](bugs/new-export-overlaps-edit.md) |
| A handover ignores zones for the ledger | Reproduced between data directories, and [fixed](bugs/new-ledger-handover-ignores-zones.md) |
| A follower's traceback at its shutdown | Reproduced only by calling the closed client, and [fixed](bugs/new-forwarder-closed-at-shutdown.md) |
| A stale voter keeps a run that the others have deleted | Reproduced, and [open](bugs/new-stale-voter-revives-deleted-run.md) |
| SIGTERM during the start, in a shutdown of all machines, gives exit code 5 | Reproduced, and [open](bugs/new-shutdown-without-notices.md) |
| A stale `awaits_publication`; reads of blobs count as the coordinator's disk progress | Both reproduced in the driver, and [fixed](bugs/new-watchdogs-read-foreign-signals.md) |
| Two timeouts of `test_the_job_reaches_its_bundle` at a load of 100 | Not reproduced: its five cases took 51 to 87 s at a load near 75. Its 150 s cover all 1,500 steps, so they depend on the load. The test is unchanged. |
| A dataset is unmounted from a mount point that is not empty | By reading, two machines that must open it then still fail the job, as with a wrong path. Workers that have it open [train on](bugs/new-dataset-mount-outage-fails-training.md). |
| A fork server of `train` is paused | By reading, a restart of its worker blocks the launcher for 30 s, which then replaces the server. |
