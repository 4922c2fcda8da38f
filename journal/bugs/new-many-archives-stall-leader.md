# Many large archives stall the leader

**Found by** a reproduction of a lead of the independent tests.

**How it showed.** With 185 archives of 16,000 chunks, `/healthz` took up to 3.9 s on an overloaded host.

**Cause.** Not profiled. One part is the search for lost archives, which visits every chunk of every archive in one event.

**Not fixed.** No fix was attempted.

**Test.** `test_no_event_of_the_leader_visits_every_chunk_of_every_archive` shows that part, not the duration, and is expected to fail.
