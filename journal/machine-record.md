# One machine record instead of a data directory's loose files

## Problem

A data directory had eight kinds of small files, besides locks. Each came from one bug fix, and had its own rule for damage:

| File | Checksum | If damaged | If a read failed |
|---|---|---|---|
| `history.done`, `history.resumed` | No | Absent; a flipped digit was another epoch | Error |
| `history.summary` | Yes | Absent | Absent |
| `deleted-runs.json` | Yes | Empty | Empty, and the next deletion overwrote all earlier ones |
| `switch.json` | No | Deleted, also with half of a run moved | Error |
| `peers.json` | No | Empty, with a flag | The same |
| `worker-I.port`, `generation` | No | Taken at face value, or ignored | A new port; error |

A reading of the code gave this table. All durable files were replaced by rename, so a full disk could not even record that it had to free space.

## Decision

`machine-0.json` and `machine-1.json` hold one value with a sequence number and a checksum. `mirrored_file.py` is the only code with a damage rule, and
`machine_record.py` asserts that no deleted run, epoch, generation or phase of a switch moves back. The model is TigerBeetle's superblock.

| Option | Syncs of an update | Verdict |
|---|---|---|
| Two files, each replaced by rename | 4 (computed) | Never torn, but every update needs free blocks and inodes |
| Two files in place, with `fsync` | 3 (computed) | A writer that is killed between `write` and `fsync` leaves a copy that only looks durable, so each update must first sync the other copy |
| Two files in place, with `O_DSYNC` | 2 (counted) | Chosen |
| Four copies and a quorum | At least 4 (computed) | They would share one disk and one directory, and nothing in the record is irreplaceable |
| The commit records in it too | 2 | Rejected: every save would wait for the lock of the peer list, and `runs/NAME` would no longer be readable alone |

Three details came from working through the crash points.

- **Order.** Always writing copy 0 first loses the record if copy 1 is already damaged and the write tears. The outdated copy goes first.
- **Space.** Both copies are extended before either is overwritten. Otherwise a full disk leaves a value that only one copy has room for.
  The first version extended each copy by its reserve at once. A real conversion on a full tmpfs then failed: the reserve of copy 0 took the block that copy 1 needed.
- **Readers** take no lock, so a paused writer cannot block them. A slow reader can see both copies torn by one update, so it reads again under the lock before it calls the record absent.

`generation` is written at the start of every generation, while all machines wait. It only fences paused workers, and none survives a power loss.
So it goes to copy 0 without a sync, and keeps the sequence number.

## A switch of runs

One atomic update would need each run in a directory that never moves, with a pointer in the record. But `history/` and `checkpoints/` at the root are documented, `checkpoints/` may be a link
to another disk, and an old directory would need the same moves once anyway. So the record has the switch and its phase, and any start completes it.
Before, the phase was inferred from whether `runs/PREVIOUS/history` existed. The deletions of exported runs came after the request was removed, so a crash skipped them; now they come before.

## What stays outside

- **Restore markers.** They detect a copied directory by an inode's change time. Whatever the record holds is copied with it, and its own change time cannot be stored atomically with the write that changes it.
- **Lock files** have no content.

## Old directories

`compat/directories/` merges the old files into the record, and deletes them afterwards, `switch.json` last. Merging twice changes nothing, so there is no state of its own.
A file that does not decode stays, because it may be the user's. `state.json` of version 1 decodes as it is, so readers convert nothing; its next write has version 2, which earlier commits refuse.

The old switch moved the marker files first. In an interrupted one, the files at the root can thus belong to either run. `release-5.tar.xz` has three directories in which commit d4ffc713 was killed at different renames.

## Cost

Syncs, counted in one process for each commit:

| Operation | d4ffc713 | Now |
|---|---|---|
| A voter's save: chunks, commit and publication | 13 | 13 |
| The start of a generation | 0 | 0 |
| The first training in an epoch | 2 | 2 |
| The end of a job | 4 | 4 |
| A switch to a new run | 12 | 14 |

The check for a switch, once per heartbeat, takes 66 µs instead of 7.

## Tests

`tests/storage/directories/` ends a switch at each rename, deletion, sync and write in turn, tears that write, flips a bit of one copy, crashes again, and compares all files with an undisturbed switch.
`tests/compat/test_release_5.py` does so for the conversion. These are crashes of a process: they do not reorder unsynced writes, as a power loss can.

## Updates and repairs of the two copies

Each copy is one line, `{"sequence":N,"checksum":C,"value":{...}}`, followed by at least 4 KiB of spaces if the disk had room. `C` is the CRC-32 of
`N` in decimal and the value's bytes. The intact copy with the highest `N` counts, and copy 0 if they are equal. An update overwrites one copy after the other
in place, an outdated or damaged one first, so it needs no free space. Each start of a worker repairs such a copy. If neither is intact the record is empty;
if that is unknown, because a read failed, nothing is written.
