# A SHA-256 tree with 512-byte leaves, hashed 16 lanes at a time

## Problem

Every step has a weights hash. The dense model has 86 MB of master weights, and `hashlib` (SHA-NI) takes
59 ms of one core for them. The weekly model has 1.2 GB, of which a step changes some 150,000 rows of 64
bytes. An auditor must be able to check the hash with Python's standard library, which rules out BLAKE3.

## Leaf size

Counted in 64-byte SHA-256 blocks, padding included, with nodes of the size of the leaves:

| Leaf | Blocks per full chunk of 4,096 | Blocks per changed row (leaf and parent) | Cached tree per value |
|---|---|---|---|
| 256 B | 5,855 | 10 | 0.57 B |
| **512 B** | 4,923 | 18 | 0.27 B |
| 1,024 B | 4,505 | 34 | 0.13 B |
| one digest per chunk | 4,097 | 4,097 | 0 |

These are calculated; only 512 was built. Against 1,024 it costs dense models 9%, and halves the cost of a
changed row. Every message is zero-padded to 512 bytes, so all lanes always do equal work, and one call
hashes level by level across all its chunks, which fills the lanes in the upper levels too.

## Kernel

Nanoseconds per 4-byte value, one Zen 5 core at 3.0 GHz, data in cache, minimum of thousands of calls on a
shared host:

| Variant | ns |
|---|---|
| `hashlib` on one long message | 2.5 to 2.7 |
| 16 lanes, AVX-512 | 1.00 to 1.08 |
| the same without the prefetch of the next 16 messages | 0.99 |
| roofline: about 1,850 vector operations a block, at a measured 0.084 ns each | 0.68 |
| the same source compiled for AVX2 | 3.8 |
| the same source compiled for SSE2 | 12.9 |

The estimate before building was 6 GB/s; the result is 4 GB/s. One guess was that LLVM's reassociation, which
adds the round constant last, lengthens the dependency chain from 8 to 12 cycles a round. Pinning the order
with `llvm.arithmetic.fence` gave the intended assembly, and 1.00 to 1.04 ns against 1.08. That was within
the host's noise, so it was removed.

Without AVX-512 there is no vector rotate and there are too few registers, and the kernel is slower than
SHA-NI. A second kernel on SHA-NI and a third on the ARM SHA-2 instructions were not built: on AVX2 the
difference is 1.3 ns a value, about 2 ms of a 16-core step of the dense model.

Both verdicts were later reversed, because hashing is a fifth to a third of the dense step at batch 100. Times are those of one chunk's tree, alternating
between two processes on a busy Zen 5 host:

| Change | Target of the compiler | Ratio of the times | Kept |
|---|---|---|---|
| Empty assembly statements pin the order of the additions | AVX-512 | 0.91 on the fastest cores, 0.97 on the slowest | Yes |
| SHA-NI, with two messages interleaved | AVX2 | **0.39 to 0.46** | Yes, without AVX-512 |
| 32 messages in two sets of registers; leaves only | AVX-512 | 1.28 | No |
| A precomputed schedule for the padding block; leaves only | AVX-512 | 0.99 | No |

A chunk that has just been written with streaming stores takes only 3 to 6% longer than one in the cache, so hashing a cached copy was not built.

## Whole operations

`python -m benchmarks.optimizer`, one core, median of 15, shared host:

| Operation | Time |
|---|---|
| All 21.5M dense values, from memory | 29 ms (`hashlib`, flat: 59 ms) |
| 150,000 uniformly random rows of 18M | 45 ms (rehashing the 1.2 GB: about 400 ms) |
| 500 random rows of 306,000 | 0.23 ms |
| Combining 4,600 chunk digests | 0.23 ms |
