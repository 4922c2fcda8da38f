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

**Not changed.** A client cannot know a store's memory, and `rebuild` resumes after the store's crash, as it did there. We did not limit the store's memory here, and the audit has still not finished at full size.
