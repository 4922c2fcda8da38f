# What a bundle and a replay prove

**Problem.** An auditor must never be told more than was checked. Writing forgeries as tests
(`tests/support/bundles.py`), and reading the code for ways to get a verdict without the work, gave the list below.

| Gap | How it showed | Choice |
|---|---|---|
| The ledger covers weights but not moments | A checkpoint with one flipped moment bit and new checksums passes `verify` | A replay that ends at a checkpoint compares its manifest. Hashing the moments in every step would double the hashed bytes |
| Overlapping intervals | Steps 1 to 10 and 9 to 12 cover everything, yet nobody compared the moments at step 8. The first report counted the union and called that complete | A result lists the checkpoint that it trusted and those that it matched, and the report requires them to join |
| Step 0 of a warm start | No replay ends there | `verify` requires zero moments and the job's warm start hash |
| `replay --run-dir` naming the original run, or an interval's directory | The run would resume at its end and match without computing | A marker file binds a directory to one bundle and start step |
| A replaying coordinator with the original workers' disks | It would adopt their history, as a coordinator with a lost store must | A replay has its own run identity, so those disks are refused |
| A fully rebuilt bundle | It is consistent by construction | `--expect`. Signatures would need key management that users already have for a hash |

## The model file

The safetensors library needs all tensors in memory, and does not specify the order of metadata keys or the
padding. The header is therefore encoded by hand, tensors are streamed in bands of 256 rows, and a test loads the
result with the library. The header depends on the shapes alone, so comparing it is the whole parser.

## Exporting a live run

A run keeps only its two newest saves. Pinning one through the coordinator would let a dead reader fill the disks,
and would add a state to the commit protocol. Instead the reader copies the head first, retries with a newer
save, and after four misses uses the newest archive, which is never deleted. The cost is an older bundle when
saves are faster than the reader's network. How often that happens on real machines was not measured.

## Fuzzing

About 3,800 bundles with one replaced value in `job.json` or `bundle.json`, resealed and relinked, under a 4 GB
cap: `verify` never crashed. Loading the model did, with a `ValueError`, because only `verify` validated the job.
The validation moved into the bundle reader. One case remained, unequal counts of categorical names and
cardinalities, which the reader now refuses too.

## The report's bins, and which replays it counts

The stability index samples up to 20,000 training records from the dataset, at its original path or at
`--data DATASET`. Without the dataset it uses the stored histograms. A numeric column's bins are the deciles of training. A categorical column's are its 20 most frequent
keys, its other keys and unknown keys; a bin with fewer than 5 sampled records joins the other keys. After `--preprocessing`, they are the first 20 keys of the vocabulary and its frequent later ones. Missing values are a bin, and half a row is added to each bin that is in use.

A `--replay` directory counts by its own content, not by its `replay-result.json`. Its commit record must
belong to a replay of this ledger, its ledger must equal the run's, and its checkpoints must be intact and match
both. If the result file claims more than that, there is no page, and exit code 4. The directory of a
`coordinator` holds no chunks, so only its checkpoints' hashes are compared, and the page says so. Of several coordinators, pass the one that led last.
A replay of another bundle with this ledger, such as an unsigned copy, counts only if it started from the same checkpoint, and the page names that bundle.
