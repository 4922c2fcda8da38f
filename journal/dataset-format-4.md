# Dataset format 4

## Problem

At 2 billion records of 66 bytes, format 3 is one `records.bin` of 228 GB, of which 96 GB (42%) are hash paths. One process writes it, on one disk, and
hashes each key file from start to end. A record has room for one binary label. A distributed `prepare` needs files that tasks write alone, while
the dataset hash stays a function of the rows, and a worker still verifies a random page without the rest of its shard.

## Layout of the hashes

Sizes are for that dataset, whose records have 132 GB. Hashing is in SHA-256 blocks for one read of 1, 16 and 512 consecutive records. `init` uses 16, and the weekly job 512.

| Layout | Stored | Memory of a worker | Reads | Hashing | Verdict |
|---|---|---|---|---|---|
| Format 3: pages of 8 records, 12 siblings | 228 GB | 2 MB | 1 | 33, 66, 2,112 | |
| The hash of every page in memory | 140 GB | 8 GB | 1 | 9, 18, 576 | A one-core machine has 4 GB |
| A table of page hashes in each part | 140 GB | 4 MB for each part in use | 1 | 9, 18, 576 | A window of steps touches every part, so it is the row above |
| Pages of 512 records, no paths | 132 GB | 125 MB | 1 | 529, 529, 529 | A block of 16 would send and hash 32 times its bytes |
| Hashes in a second file: 16 page hashes and 6 siblings for each 16 pages | 143 GB | 8 MB | 2 | 30, 39, 660 | The system call is half the cost of a short read. Caches, windows and the wire would each need a second table |
| Pages of 32 records, 6 siblings | 144 GB | 31 MB | 1 | 46, 46, 736 | Built. Too slow for short blocks |
| **Pages of 16 records, 7 siblings** | 160 GB | 31 MB | 1 | 31, 31, 992 | Chosen |

Only the last two were built; the others were rejected by this arithmetic. Both keep the page that carries its own proof, so shard caches, the
page exchange and the verification kernel did not change, and a ranged request for one page needs nothing else. They differ in one constant: a page grows until its path is at most an eighth, or a quarter, of it.

`benchmarks/page_layouts.py` writes the full index and a sparse file. Processor time in ns for each record, three alternating runs on a shared AMD EPYC host with SHA-NI:

| Records of 66 bytes | Block 1 | Block 16 | Block 512 |
|---|---|---|---|
| 2 billion, format 3 in commit d4ffc713 | 1,793, 1,887, 1,844 | 226, 242, 225 | 168, 171, 182 |
| Format 3 with the new kernel | 1,818, 1,742, 1,757 | 197, 198, 259 | 142, 139, 178 |
| Pages of 32 records (an earlier series, on a busier host) | 2,934, 3,055, 2,944 | 229, 225, 245 | 79, 77, 84 |
| **Format 4** | 2,104, 1,923, 1,970 | 166, 174, 232 | 90, 86, 113 |
| 40 million, d4ffc713 | 2,194, 2,166, 1,860 | 274, 273, 255 | 179, 186, 179 |
| 40 million, **format 4** | 2,030, 1,972, 2,007 | 178, 188, 208 | 87, 89, 94 |

| 2 billion records of 33 bytes | Block 1 | Block 16 | Block 512 |
|---|---|---|---|
| d4ffc713 | 1,890, 1,881, 1,823 | 180, 184, 167 | 126, 124, 178 |
| Pages of 64 records | 3,125, 2,904, 2,970 | 221, 266, 223 | 54, 72, 54 |
| **Format 4** | 2,346, 2,438, 2,013 | 183, 213, 160 | 59, 75, 57 |

We first chose the eighth, and guessed that a faster unpacking loop would pay for it. That loop gains 30 ns a record, not the 70 that we expected. The quarter
costs 16 GB. It leaves one loss: single records are 7 to 35% slower once pages have doubled, from 134 million records of this width on. Prefetching the roots did not help, so the cause is
not the larger index. These reads came from the page cache; from a disk, the 30% smaller file should matter more, which was not measured.

## Parts

The tasks' boundaries follow the input's files, and the hash tree's follow the indices.

| Option | Verdict |
|---|---|
| Each part is its own tree | The dataset hash would depend on the files |
| Parts of a fixed record count | A task would download and parse its neighbours' row groups |
| One object from a multipart upload | 10,000 parts of at least 5 MiB, and a late task can replace a part until the upload completes |
| Tasks write into one local file | No object store does that, and a task of an earlier command overwrites good bytes |
| **A task stores its whole groups, and returns the rest** | Chosen |

The rest is on average one group for each task: 135 KB of records and one block of each key file. For 2,000 tasks the client so handles 0.2% of the records.
That needed the smaller groups too; those of format 3 would have been 4.3 GB.

A part is named by its content, so a duplicate task finds its object and uploads nothing, and a task of another input writes another name.
Our first version kept the shared groups in `records.bin`, beside the table of parts. Repeating `prepare` on the same rows in other files then had to replace two objects, and a kill
between them damaged a good dataset. Now the shared groups are a part too, and `parts.json` is the only switch. Unlisted parts are deleted only after the manifest exists,
because until then a concurrent command may commit them. That command checks for its parts before and after its own commit.

Names by content alone [lost a part to a delayed deletion](bugs/new-commands-share-part-names.md), so in an object store they also have a prefix for each command.

Each uploaded part is read back, because some stores accept a damaged body. A local reader keeps one descriptor for each part.

## Keys and targets

Key files use the same cutting, with blocks of 4,096 lines and one level of hashes: 20 MB of index for 2 billion keys. They are read in long ranges, so they need no paths. Every type is stored as
its canonical text, because exclusions compare digests of that text.

One byte for each target would make 256 hazards four times the rest of a record. Two bits each make them 64 bytes, and one binary target is then the byte that it always was.
A fraction has 15 bits, so that 1 is exact and a mask value fits the uint16.
