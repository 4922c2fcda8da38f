# Other places with the causes of the bugs of 0.2.0

An analysis of the bugs of 20c8de82 found eight shared causes, and named other places with each. An independent review checked those against 2b9e8bd2, by reading unless it says otherwise.

| Cause | Fixed | Unchanged |
|---|---|---|
| A leader counts as current without proof | The mirror is not the store's record. A store with a record and a marker file but no marker counts as restored, also after a damaged `commands` value, and with `--store sqlite://FILE`. Write quorums count disk ids. A backup's later run counts, whatever its id | `_list_absent` still matches names, but only to end a wait, after which the disk is [skipped](skipped-voters.md). `_abandoned` lasts one term, and is derived again from evidence that outlasts it |
| "Could not read" becomes "absent" or "bad input" | Local listings and `stat` raise, which `tests/test_listings.py` enforces. An unreadable run is reported. SQLite is read again before it is set aside. A replay's result and directory, and the coordinator's inputs and `--output`, tell an outage from damage | `--listen` with an address that is not assigned yet exited with 2, which is [fixed](bugs/unassigned-address-exits-with-2.md) |
| Each command has its own test of "done" | One check of the bundle, with its archives, and one of the backup. Validation results are written apart from the events. A status names an unreadable log. A follower that starts after the end exits once it leads | A backup has no events if their read fails. The run does not depend on them |
| Obligations follow events | A round of repairs has a deadline during leaves too | **The counts of errors last one term**, below |
| The handover is a second placement policy | The ledger's holders include a stable machine. A missing run id matches only a run with the same settings | Probation requires room for one save only, as the manual says |
| A file is named by its path | A task's file has its SHA-256 in its name, and a backup's event log its size | |
| Exclusions are decided several times | No other place was named | |
| The coordinator waits for the user's paths | The children of the export and of validation have an idle timeout, which also ends the wait of `--step best`, and are not awaited on the event loop. The start probes `--output`, and Typer does not `stat` those options | |
| Other software | The startup probe requests `/healthz` | |
| Size thresholds | JSON files and bitmaps are staged at any size. A list of keys may have 64 GiB, and a run refuses a job or lineage that a bundle cannot hold. A slow first read of the backup goes on beside the term | One timeout of 300 s covers all blobs of a backup, and one of 15 s the hash before a blob's first part. Neither was tried at that size. A forwarded reply may be silent for 5 s |

## Reproduced

**The counts of errors.** In the simulator, a step that always fails its check failed the job after 10 errors. With a restart of the coordinator every 2T, the job still retried after 75 errors in 30T. It published nothing wrong.
This is open, and an expected failure in `tests/simulation/test_repeated_errors.py`. No fix was tried: the count would have to be in the commit record, and a restart after the failure would have to reset it.
