# One store for blobs

## Problem

Files named by their hash had four implementations: the coordinator's, the voters', the backup's and the bitmap cache. They disagreed. One took a failed read for
damage, and one served bitmaps unverified. None deleted a replaced file. The leader, a history copy and a handover each held whole files in memory, or in one message.
Lists of up to 200 million erased keys, at 16 bytes a key or more, were about to join them.

## Design

A *copy* is a lazy iterable of blocks, from memory, a file, an object or a peer. One function writes the first copy that has the hash. Repair, transfer, export and
caching differ only in their list of copies. The directories kept their names, so released data needed no move, apart from a rename in the bitmap cache.

The leader has no I/O, so it sees only hashes. It asks for a part, and the server reads that on the disk thread.

| Verifying one part of a large blob | Result |
|---|---|
| Hash the blob for each request | Quadratic: 60 parts of a 250 MB bitmap, for each of 1,000 machines. Not built. |
| Cache the verdict by file version, and let the receiver check | A bad sector keeps the version, so the sender repeats the bad part, and the leader blames each receiver's disk. Not built. |
| **Keep each part's CRC-32 from the pass that checked the SHA-256** | Chosen. The sender finds the damage and repairs it. |

## Who stores what

Vocabularies and the dataset's bitmap stay off the voters: any dataset with the job's hash has them. Lists of keys are not covered by that hash, so they go to voters.
At first they went to all. With 15 voters that is 15 transfers through the coordinator before the first publication, and another at each change of voters. Now three have them.
A new coordinator whose dataset lacks a list, and that hears from none of the three in 12T, refuses the job. The first version had [several bugs](bugs/new-key-lists-outside-the-lineage.md).

One run each of `train` (12 steps, two machines) on a busy host, with the same dataset and a padded list:

| List | First `train` | Second `train` | `export` | `verify` | Largest process |
|---|---|---|---|---|---|
| 1 MB | 5.1 s | 4.1 s | 2.0 s | 1.6 s | 240 MiB |
| 800 MB | 16.6 s | 7.5 s | 6.4 s | 3.0 s | 240 MiB |

So memory is flat, but the first publication waits about 14 s for each GB. Each part costs a round trip and an fsync. Sending lists between
workers, beside training, is the next step if lists of that size become ordinary.

## What stayed outside

- The ledger grows by appending, so it has no stable hash.
- A job's hash is that of its canonical form, not of its bytes, and a damaged history is identified by its job files without any record. A store would need a second hash and a migration, and would delete no code.
- A checkpoint's manifest is deleted with its step, several times a second.

## Wrong guess

One verified copy in a backup seemed enough. The old layout happened to have the lineage twice, and without that a single flipped bit made a backup impossible to resume: no dataset has the job's
excluded values. `test_damaged_preprocessing_files_are_replaced_from_the_dataset` found it. The small blobs that nothing can replace are now stored twice on purpose.

## Who holds which blobs

| Holder | Directory | Has | Repairs from |
|---|---|---|---|
| Coordinator | `preprocessing/` | All that an export needs | The dataset, the resumed bundle or backup, `--backup`, the machines |
| Backup | `preprocessing/` | The same | The coordinator |
| Voter | `history/revisions/` | All that the dataset hash does not cover, before the record that names it. Three voters get the lists of keys, and a record waits for two failure domains | The leader |
| Other machine | `history/revisions/` | The same, without bitmaps and lists of keys | A voter |
| Any machine | `exclusions/` | The job's bitmaps, as a cache | The dataset, a coordinator |

A reader of a directory or backup takes the first intact copy there, or else the dataset's. If none has the hash, it exits with code 4, and a coordinator with 2.
A leader's first published record deletes the blobs that it does not name.
