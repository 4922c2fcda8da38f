# A voter that restarts at a new address keeps two votes of an inactive run

No data is lost. If that machine then crashes, the run pauses until it returns or is retired.

**Found by** the independent test of the last handover fixes. With no coordinator running, three voters restarted at new addresses while two other machines stayed.
In about half of the rounds, one voter then had two votes and another none.

**Cause**, from reading and from the test below. Both staying machines pass a vote to the first voter that returns. It and the next voter know only each other's old address, so no start notice
makes it pass one on. A leader's peer list also starts the balancing.

**Fix.** A machine that receives a vote, and then holds several, balances them itself. The senders act at the same instant, so no check of theirs could prevent it.

**Test.** `tests/cluster/test_start_notices.py::test_concurrent_senders_give_a_restarted_voter_one_vote`. It now runs the receiver's `Departure`, and checks the votes of all machines.
