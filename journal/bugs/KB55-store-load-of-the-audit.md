# Did the replay overload the store of the full-size audit? (no defect found)

**Found by** [the only full-size audit](../whole-week.md#the-audit-right-as-far-as-it-ran), whose store ran out of memory and whose workers timed out. The replay was stopped after 98 equal steps.

**What happened there.** The store's servers were killed during `rebuild`, before any replay had begun. The workers had been started before `rebuild` with `--exit-when-done`, and exited after its documented 15 minutes without a coordinator. The replay then ran without an error until the machines' time ended.

**Measured on one host.** SeaweedFS behind a proxy that delays each request by 0.1 s, and counts those in flight. The table had a million loans, the dataset 97 MB, and the job 12 steps of 16,384. One run each, on a busy host.

| Command | Most requests at once | Most MB in flight | Total MB | Growth of the store's peak memory | Result |
|---|---|---|---|---|---|
| `rebuild` to `s3://`, 4 workers | 5 | 65, uploads of 16 MiB | 331 | 89 MB; 254 MB in another run | The dataset hash |
| Replay on a ring of 6 machines | 26 | 27, the coordinator's check of the bundle | 155 | 1 MB | `complete` |
| The same with `--cache-size 1MB` | 44 | 27 | 1,840 | 6 MB | `complete` |
| 4 intervals on 4 machines | 24 | 171 | 900 | 21 MB | `complete` |
| A ring of 4, with the store down for 100 s during the first downloads | 19 | 27 | 177 | None | `complete`; no process exited early |

So a ring reads the dataset about once, with four downloads a machine. By the code, each has at most 8 MiB, which would be 512 MiB for the 16 machines of that audit, or 21 MiB for each of its 24 servers.
`rebuild` had one upload of 16 MiB in flight for each worker, which would be 2 GiB for 128 cores, and the store held up to four times what was in flight. That agrees with the cure that worked there, a limit on the store's concurrent uploads.

**Reproduced with a small store.** One SeaweedFS without a proxy was killed whenever its anonymous memory exceeded a cap, as the kernel would, and restarted after 3 s. Idle, it had 120 to 180 MiB.
It held a Delta table of 3 million loans (275 MB), the bundle and the rebuilt dataset. The job had 24 steps of 16,384. The four workers ran with `--exit-when-done`, and a coordinator that exited was restarted after 15 s. One run each, on a busy host.

| Cap, MiB | Command | The store's peak, MiB | Kills | Result |
|---|---|---|---|---|
| None | `rebuild` to `s3://`, 4 workers | 697; 668 in another run | | The dataset hash |
| None | Ring; with `--cache-size 1MB`; intervals | 300; 291; 360 | | `complete` |
| 400 | The same three replays | 248; 386; 366 | 0 | `complete` |
| 400 | `rebuild`, 4 workers, five times | | 5 | Exit code 1 each time, in an upload of a part: **the failure of the full-size audit** |
| 400 | `rebuild`, 1 worker | | 1 | The same |
| 400 | `rebuild`, 4 workers, and the store with `GOMEMLIMIT=250MiB`; also with `-s3.concurrentUploadLimitMB=32` | 388; 321 | 0 | The dataset hash |
| 260 | Ring; intervals | | 3; 5 | `complete`, and all workers exited with 0 |
| 220 | Ring | | 3 | The same |
| 220 | Intervals | | 6 | No verdict in four starts: the store died each time while the coordinator read the bundle |

So the uploads of `rebuild` need about 520 MiB of this store, and a replay 130 to 230, with which it passes a cap that `rebuild` does not. Fewer workers do not help `rebuild`, and a limit for the store's garbage collector does.
No command exited with 2 or 4, and no worker exited early. The workers waited through each outage. The coordinator exited with 1 only in its check of the bundle, before it listened, like every command whose store is down at its start.

**Fix.** None in the code: a client cannot know a store's memory, and the replay's requests are bounded by a count for each machine. The manual now has the store's two settings, and says when to start the workers.

**Test.** tests/object_store/test_replay_outage.py, which guards the waiting and has never failed. The audit has still not finished at full size.
