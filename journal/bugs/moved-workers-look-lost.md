# Workers that had moved to another URL looked lost

**Found by** the independent review of [other-stores.md](../other-stores.md). The workers were restarted with another `--coordinator`. The first coordinator returned, skipped them and finished, although they were running and could reach it.

**Cause.** Neither side knew the other's address.

**Fix.** A machine keeps the URLs that it has listed, and a new leader records them. The machines send their published record there, and the leader asks there. The receiver uses only a later record of a run that it knows, and then treats the sender's URLs as listed coordinators, so it does not finish without proof.

**Tests.** `test_leader_does_not_finish_while_its_voters_wait_at_another_url`, `test_leader_asks_the_former_url_of_its_machines_for_the_end`, `test_notice_counts_only_with_a_later_record_of_a_known_run`.

**Cost.** Each machine reads its record once a second. After a move, each of at most four former URLs gets up to 16 requests a second until the run ends. A process's first reads wait for one attempt at each, at most 2 s.
