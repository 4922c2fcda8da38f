# One copy of the dense weights per machine

## Problem

Each of a machine's eight workers received, unpacked and added all differences. Adding them reads and writes both layouts of 10M weights: 40 MB of
memory traffic, or 4 ms at 10 GB/s, however few samples the worker has. The kernel is near that bound, so only doing it once helps.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| The memory | A file in `/dev/shm` outlives a kill. A region that the supervisor creates lasts for all generations, so a paused worker could write into a later one. | A `memfd` per generation, passed over an abstract socket |
| Switching | New arrays need a new trainer, because its kernels hold addresses. | `MAP_FIXED` over the same addresses |
| Repair | In shared memory it needs an owner for each chunk, and a barrier. | Repair private copies, then share |
| The barrier | All to all is quadratic on a host with hundreds of workers. | Frames to the machine's first worker and back |

## Result

The weekly job's dense layers, 16 workers on 2 machines, 128 samples each; one run each on a busy host:

| Per worker and step | Private | Shared |
|---|---|---|
| Processor time | 39.1 ms | 32.5 ms |
| In dense batches | 15.0 ms, 51 tasks | 9.5 ms, 16 tasks |
| Forward and backward | 9.5 ms | 9.6 ms |
| Step | 48.5 ms | 43.0 ms |

Shared memory has no huge pages on this kernel. That was expected to slow the forward pass, and does not. One-core machines gain nothing.

## What went wrong

The first version copied the region's bytes when a generation ended, and relied on the next start's check. But a matrix is stored twice, the check reads the
backward copy, and a repair adds one difference to both. A worker that died between its two writes left a wrong forward copy, which would
have changed the hashes without an error. A private copy never had that problem, because it died with its writer. The kill tests passed, since
failpoints lie between kernel calls. It was found by reading the check. Now both copies are rebuilt from one, and a test tears them apart on purpose.

The same reading showed that no save had ever checked the forward copy. Workers now compare a checksum of their pages, which also spares each of
them reading every chunk back. A machine that trains alone has nobody to compare with, so its forward copy is still unchecked.

The first socket name had the run, generation and machine. Two copies of one run on a host collided, so it has the first worker's port.

## Removed

On a cluster, one worker with eight threads was as fast as eight workers that share weights. Sharing needed a barrier in every step and `os.memfd_create`,
which some builds of Python lack, and it excluded [the row checks](integrity-checks.md). So it was deleted.
