# A large exclusion bitmap failed every export to an object store

**Found by** the [full-size run of the week](../whole-week.md), after its last step. All three attempts of the export failed with `excluded-HASH.bin is missing`, each after a minute. The coordinator exited with 5, and the workers kept running, so nothing was lost.

**Cause.** An export [streams](../streamed-export.md) each file of 16 MiB or more to the store, without a local copy. Its final check skips the weights and vocabularies among them, but counts a bitmap's bits, and so read the staging directory.
A bitmap has that size from 134 million records on. The largest rehearsal that exported had 40 million, and too few erasures for a bitmap. One with 8 million had lowered the threshold for bitmaps, but not the one for streaming.

**Fix.** Bitmaps and JSON files, which the check reads, are staged at any size: 250 MB for 2 billion records. Counting the bits while streaming would save that space, but would be a second implementation of the check.
`test_bitmap_larger_than_a_part_is_exported` lowers both thresholds. Without the fix it fails likewise, on the manifest, which is then large too. With the fix, the same coordinator command exported the finished run.
