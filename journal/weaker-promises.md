# Promises that are weaker than in 0.2.0

An independent review, by a model that wrote none of the changes, compared the manual's edits from 20c8de82 to 2b9e8bd2 with a list of the promises of 0.2.0.
These became weaker, and had no row in the README's known issues at 2b9e8bd2. The review read the pages; it did not test their statements.

## Safety and data

| Promise of 0.2.0 | Now |
|---|---|
| `--backup` is a witness up to its last step | Three [cases](../docs/internals/fault-model.md#limits-without-a-witness) remain with a backup: a restored snapshot while the backup is down, a change of voters during its outage, and a restored shared store before the next backup. The README's row names only runs without one. |
| The stable machines keep one copy of each archive | It is deleted if no stable machine has room, and `reason` says so. |
| A job needs room for three saves | A recomputation needs two more, and the remaining machines' shares grow. In the simulator, room for seven saves was too little after the loss of three of eight machines: five saves of 1.6 times the size make eight. It is an expected failure in `tests/simulation/test_known_copy_issues.py`. |
| A new spare save comes every 45 s | Not with a longer `--save-interval`. |
| An honest bundle of any release passes its audit | [`rebuild` exits with 4](bugs/12.1-unrecorded-exclusion.md) if an earlier `rebuild` wrote the dataset and left out `--exclude-rows` or unread files. It equals a forged one. |
| `rebuild` proves all of the lineage but the paths and `exclusion_counts` | The manual lists [many more fields](../docs/reference/rebuild.md#what-is-not-proved), and an added or removed ignored column only warns. The check itself is no weaker. |
| A bundle has hashes of up to 3,072 keys of a column | Also of up to 4,096 included keys with the digits of an excluded one. The privacy page lacked them. |
| Version 3 has range for all valid sample weights | It has "more range". Correlated targets may need `headroom_bits`, and `init` exits with 3 if all trials overflow. |

## Availability

Each of these is the cost of a fix for lost data or a wrong answer, or of a change in speed.

| Promise of 0.2.0 | Now |
|---|---|
| `--retire-after` lets the job go on, and a disk that returns empty is replaced | Without [proof](../docs/internals/fault-model.md#skipping-voters), `saved_step` is null and nothing is backed up until the last step, where the job may pause. |
| Training goes on while the backup is down | A first start, a takeover and a retirement wait for it, or for the directory beside `--output`. After a takeover under `--retire-after`, so does each read. |
| Any coordinator can continue a run with an empty store | It withholds its steps if it lacks the run's `--backup`, `--store` or `--output`. |
| A read needs only the voters' confirmations | With `--store` it needs the store too. The first reads of a term may wait 1.25 s, or 2 s for former URLs. |
| Steps go on without a silent minority after about 0.5 s | If it is one of two zones, after up to T. |
| A leave exits with 0 if two machines can store its data | It exits with 6 if that takes the room for the job's saves, or if no stable machine can take a stable one's data. |
| A join is postponed for at most 90 s after a failure | It may also be held, for up to two intervals between failures. |
| A machine that returns at once takes its chunks back, and nothing is copied | Its replicas move at once. |
| An unexported run can be removed from any disk | Only from all, while no coordinator runs. |
| A replay may reuse the workers and the store of an ended job | A second ring replay of one bundle needs another store and empty data directories. |
| A job on an earlier dataset runs | A new run or an edit is refused if readers 1 to 3 compare its exclusion inexactly. |
| Any command can be repeated after its success | `stop`, an export from a URL and `worker --exit-when-done` exit with 1 once the coordinator has ended. The pages of 0.2.0 disagreed on that. |

## No longer stated

The manual was shortened, and these statements went. The review confirmed the first three in the source, and did not check the others.

- A read waits at most max(0.7 s, 0.14T) for confirmations.
- The steps that are recomputed after failed checks grow fourfold, up to 4,096.
- The chart's pods have a read-only root, and by default no token for the API server.
- Joiners copy their shards from peers during an outage of the store.
- Another holder uploads a backup's chunks if one fails or stalls for 30 s.
- A term ends if a proposed record stays unpublished for 3T.
- A resumed `prepare` gives the same files with other `--workers`.
- Workers never fetch compiled kernels from each other.

## Corrected pages

| Page | It said |
|---|---|
| Privacy | Nothing of the hashes above, those of variants in `schema.json`, or the durations' mean |
| Tables guide | That the key of the intermediate objects ends with the command. It stays in the work directory of an interrupted one |
| Operations | That only bad input ends a coordinator; that a leader without a backup always lacks proof, and always finishes; that no voter record outlasts the job. Exit code 1 lacked another coordinator's bundle |
| Backups | That an outage never stops training |
| Fault model | That the hashes are the same in all cases without a witness, although one row loses an edit |
| Integrity | "A few rows in every step", of a check that by default runs in none |
