# The fourth absent machine of 64 stopped the job like a cold start

**Found by** the full-size run of the week, on 64 x 8 real cores at commit 29eb7a32. A worker was paused with SIGSTOP and suspected after 0.57 s. The next generation's `read` phase took 6.45 s
instead of the usual 0.6 s, and the stop 10 s.

**Wrong guess.** A prefetch survives a change of generation, so its request to the silent machine seemed to block the reader. But each generation has its own threads and addresses, and takes only
the finished parts of that prefetch. A test of this case passed without any change.

**Cause.** The pause was incidental. It was the run's first generation with 60 machines: two had crashed and one was quarantined in the 43 s before. So about 6% of the shards were in no cache,
and above 5% a fetch waits for their downloads, as at a cold start. But after a change, downloads begin only after the failure timeout of 5 s, and the fetch polls once a second.
Later generations of 60 machines read in 0.1 to 1.1 s. The cause is inferred from the event log and the reproduction below, not from a trace of that stop.

**Fix.** The cold start ends at a change of generation, for a worker that has read a slice or joins a running job. The uncached pages then come from the store, as they do below 5%.
A change before a worker's first slice still continues its cold start.

The first read of a generation, with three prefetchers in one process, a local S3 server, an eighth of the shards deleted, a delay of 5 s, and the limits on requests patched so that a small dataset
takes the week's paths. Three runs before and then three after, on a busy host:

| Reader | Before, s | After, s |
|---|---|---|
| Survivor | 5.18, 5.13, 5.21 | 0.61, 0.28, 0.29 |
| Joiner | 5.24, 5.20, 5.16 | 0.27, 0.39, 0.35 |

**Not repeated on real machines.** With a usual `read`, that stop would still have taken about 4 s, of which 2.4 s were its first step, so the target of 1.5 s is not shown.

**Limits.** A new process that enters a generation without a preparation cannot tell it from a cold start, and can still wait for the delay. After the loss of most machines, the survivors read
the store directly beside the downloads; that was not timed.

**Tests.** `test_a_loss_of_many_shards_does_not_wait_for_their_delayed_downloads` and `test_a_request_to_a_silent_machine_does_not_delay_the_next_generation` in
`tests/object_store/test_pages_after_a_change.py`.
