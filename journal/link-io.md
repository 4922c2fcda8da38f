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

## The life of a link

A link is a one-way TCP connection; a worker has 20 to 40 in each direction. One thread runs a
worker's tasks, and the others join it inside kernels. A worker with four threads or more has a separate I/O thread for the links if
the step is large or crosses hosts; otherwise the task thread serves them too. In a cluster of at most three workers, several threads run tasks and serve links. With credentials,
every connection starts with a mutual TLS handshake, and a link within one machine and host then
continues in plaintext. A link is pinged four times per link timeout, also during computation, and
fails after one timeout of silence. A sender blocks at 64 MiB of backlog on a link. A receiver
buffers at most one step's packed frames.

A connection outlives its generation. The sender ends each link with a goodbye frame, and the receiver
discards everything up to it, so no frame reaches a later generation. The next generation reopens the
link with one round trip. It dials again if the goodbye did not leave within 50 ms, or if the peer does
not confirm within a fifth of the link timeout. New peers on other hosts are dialed in parallel.
