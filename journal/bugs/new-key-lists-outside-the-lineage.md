# Lists of keys were treated like the small documents that they came from

**Found by** the independent test of the blob store. Dataset format 4 moved the erased keys from the lineage into files of up to 3.2 GB.
Code that compared lineages no longer saw them, and code that moved blobs assumed that this takes no time.

## Erased keys that returned

`prepare` runs again during a run, with one more erased key that has no record yet. The dataset hash is equal, so the run continues. It kept only its first table,
and next week's `prepare` included the borrower, with exit code 0. Commit d4ffc713 excludes that borrower. A backup compared no tables either, so a run with fewer keys could replace it.

| Option | Result |
|---|---|
| Take the newer table | A restart with an old copy of the dataset loses the key again. Not built. |
| Merge the tables when the job is loaded | The stored one may be only on the voters, and the leader has no I/O. Not built. |
| **Name both in the lineage** (`added_columns`) | Chosen. `prepare`, a warm start and a backup take the difference. Each distinct list costs a whole further file. |

## Voters that were left out

Three voters received the list, while the others stored the record at once. So the three counted as slow and lost their votes, and three others began again.
One run each, with seven machines on a busy host and 40 million keys (640 MB):

| | Voters | First publication | Voters after a holder is killed | Longest gap between publications then |
|---|---|---|---|---|
| Each holder gets the record after its list | 4 | 18.7 s | 2 | 5.2 s |
| **No voter gets it before two failure domains have the list** | 7 | 14.3 s | 6 | 0.9 s |

Exempting the receivers from the timeout was rejected: one slow disk would hold up all publications. Now the two fastest of three decide, as for a save.
The third copy's parts were first requested in the middle of the leader's pass. Handovers and repairs wait until no request is pending, so they are now requested last.

Two more assumptions were found by reading, and shown only in the simulator and in a test of the handover:

- A quorum need not include a holder. A new coordinator without the list refused the job, although the holders were only late. It now waits for up to 12T.
- A leaving holder sent its list to two peers, although two others had it. It now prefers those.

**Left.** A run's first publication still waits for the transfer, and so does one after two holders were lost. In a handover, a list's parts do not count as progress.

## Collection in a backup

A collector that was paused for five minutes took its successor's new blobs for old ones. And a writer relied on an old, unreferenced blob, which another could delete before the manifest named it.
The cutoff is now taken before the manifests are read, and the writer compares the blobs again after its manifest. Both were shown only with an injected interleaving.
A deletion that is delayed past that comparison is repaired by the next one; without a lock, that window remains.

## Checks that found nothing

- Files of a dataset, bundle, backup and coordinator's directory were deleted, emptied and altered one by one. Of 721 reads, 425 gave the same result and 282 a refusal. The other 14 had a damaged newest backup manifest, for which a reader takes the previous step.
- With that list and T = 2 s, one machine and then four were paused for 30 s. The publication watchdog ended no term.
