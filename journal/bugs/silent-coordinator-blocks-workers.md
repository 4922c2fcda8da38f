# A silent coordinator kept the workers from a new leader

**Found by** the independent test of the rules between stores. Readers saw steps 600, 100 and 600.

**Cause.** A worker tried its URLs in turn, so an attempt at a silent one blocked the others for up to 4T. A new leader waits only 1.25 s for the machines that may know later steps. The search for a successor of a silent leader likewise missed that its connection had closed.

**Fix.** Each URL has a loop of its own. The first attempts keep their order for at most 0.8 s in all, so that the workers of two coordinators with private stores stay together. The search ends with the connection.

**Test.** `tests/cluster/test_dialer.py`.

**Cost.** While one coordinator is silent, the others get attempts at the rate that they get when it is down. If the first of two coordinators with private stores needs over 0.8 s to accept, a worker may join the second; that took 2 s before.
