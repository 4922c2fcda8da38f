# A quarantine removed the second zone

**Found by** the independent test of the core. After five pauses of zone b, both its machines were quarantined as flapping. Step 4294 was published only in zone a, and zone b had step 774.

**Cause.** Whether the job needs a machine was decided by the counts of machines and workers alone.

**Fix.** It also needs a machine without which it survives the loss of a zone worse. Such a machine is not evicted for being slow, and its quarantine for flapping or slowness ends once it is connected.
Broken links and late senders are not covered: if the zones cannot reach each other, keeping both would stop all training.

**Tests.** `tests/simulation/test_needed_machines.py`. **Cost.** A flapping or slow zone keeps costing time.
