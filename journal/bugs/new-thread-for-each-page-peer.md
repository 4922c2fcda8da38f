# A worker kept a thread for every peer that requests pages

**Found by** the independent test at larger sizes.

**How it showed.** With an `s3://` dataset on 200 machines, workers had up to 177 threads, and the host ran out of process ids.

**Cause.** Each kept connection waited for its next request in its own thread, for up to 120 s.

**Fix.** Between two requests, the connections wait in one `epoll` set, and a pool of at most 32 threads answers. A connection's first request still has its own thread.
Closing idle connections instead would cost a TLS handshake for most requests.

**Test.** `test_idle_page_connections_need_no_threads` in `tests/datasets/test_page_server_threads.py` failed before. It has 20 and 40 peers. The run of 200 machines was not repeated.

**Cost.** One more thread switch for each request. Not measured.
