# Who serves the sockets

## Problem

With [direct exchange](direct-exchange.md), seven links are active at once. Sixteen machines with one worker of 8 threads
took 547 ms a step, with 80% of their cores idle, where 8 one-thread workers took 193 ms. Python's `ssl` releases the GIL for
every 16 KiB record. Four I/O threads and the task threads passed it around at each one, and every hand-over wakes a sleeping
virtual core. One-thread workers had the same trouble between their two threads: gradient tasks took 55 ms for 39 ms of processor time.

## Options

The weekly job at batch 16,384 on 16 machines of 8 cores, median step. The dense kernels had been fused by then.

| 8 workers of 1 thread; two alternating runs | Step |
|---|---|
| Before | 173, 181 ms |
| **All three changes** | **161, 161 ms** |
| All, except that the task thread serves the sockets | 179, 180 ms |
| All, except `TCP_CORK` around TLS frames | 167, 172 ms |
| All, except announcing finished layers together | 174, 172 ms |

| 1 worker of 8 threads; one run | Step |
|---|---|
| 4 task threads, 4 I/O threads, 2 links a peer | 367 ms |
| 4 task threads, 1 I/O thread, 1 link | 280 ms |
| **1 task thread that serves the sockets**; kernels use all 8 | **186 ms** |

With 2 threads and steps of a second (dense, batch 65,536) the choice hardly matters: 983 ms against 997 with an I/O thread.

Layers had been announced one at a time, each only once no task was ready. So a late worker applied differences of the first
wave before it sent its sums of the last, although its backward pass was long finished.

## Choice

With more than three members, a worker has one task thread, which polls the sockets between tasks and sleeps in `epoll`. The I/O
thread takes over during forward and backward passes, and whenever a sender waits for its backlog. It always sends the pings and judges
silence, after reading for itself, so a long kernel fails no link. Smaller plans keep their threads: there one link carries everything,
and overlapping it with kernels is what counts.

Rejected without building: AES-GCM on whole frames with a key from the TLS session, which is a protocol of our own; and calling
OpenSSL from a kernel, which needs a pointer that Python does not expose.
