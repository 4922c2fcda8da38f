# Assumptions about stores, name servers and builds of Python

**Found by** the independent test in other environments. In each case the code took one observation for another fact.

| What happened | The wrong inference | Fix |
|---|---|---|
| After a 409, an exclusive upload replaced another writer's object | A refused condition with an unchanged object meant a store without conditions. But S3 answers 409 while the other write is still under way. | A 409 is retried with its condition, like a 503. |
| `prepare` failed after three attempts of a request | `total_max_attempts` was taken for a promise. botocore's standard mode also has a quota of 500 tokens for each client, and a retry takes 14. | A last `needs-retry` handler applies the same conditions and backoff without the quota. The legacy mode has none either, but its six attempts wait for up to 31 s instead of about one. |
| One machine without `kms:Decrypt` paused the job | A successful HEAD meant a readable object. | The probe also reads one byte. |
| An archived dataset waited without a cause | The heartbeat carried a Boolean. | It carries the store's error, and the status shows it. |
| A worker that started before the coordinator's name resolved was never reachable | No route at the start meant that the host name is the best address. | Without a route at the start, each connection to a coordinator decides. It uses the peer's numeric address, so no lookup runs on the event loop. |
| A listener queued 129 connections | `socket.SOMAXCONN` was taken for the kernel's limit. It is a constant of the build. | 65,535, which the kernel lowers. |
| With a read-only root, the error named only `/tmp` | | It names `EXACTRING_CACHE_DIR`. Compiling without any cache was rejected: every process would take minutes, without saying why. |
