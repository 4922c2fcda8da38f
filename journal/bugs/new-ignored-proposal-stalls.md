# A leader that answered every request never published

**Found by** the [bit-flip campaign](../bit-flip-campaign.md): 1 of 1,000 trials with 20 flips in the coordinator.

**How it showed.** The status said for 60 s that the save waited for two voters, and the stacks showed the leader answering a worker's message with a request.

**Cause.** A voter ignores a commit with another epoch, leader id or chain hash than it expects, and answers with its unchanged state. The leader then sends the same commit again,
without a limit. The proposed record is a copy that no checksum covers, and a minority of slow voters is replaced, but a majority is not. One flipped bit in that copy's `epoch` or
`chain_hash` gives these symptoms in the simulator. The value that was flipped in the trial is unknown.

**Fix.** A checksum would cover only the values that one thinks of, so the leader checks the outcome. If a proposal has all its members, and each either owes no answer or has ignored ten writes
in a row, nothing outside delays it. After three failure timeouts of that, the term ends and the next one reloads its state. Ten such terms end the process.
A full disk, a slow one, a missing machine and the transfer of a file do not count, so no pause ends a term.

The repeated campaign still had a stall with these symptoms, so this was not its cause, or [not the only one](new-damaged-leader-waits-forever.md).

**Cost.** None measured. If one of only two machines ignores every write, the coordinator now exits after ten terms instead of waiting forever.

**Tests.** `test_proposal_that_every_voter_ignores_ends_the_term` in `tests/simulation/test_leader_memory.py` failed before. The former expected failure in
`tests/cluster/test_damaged_coordinator.py` passes. It waited 20 s for an exit that never came, and now has the 120 s of the other defects in that file; the exit took 44 s at a failure timeout of 1 s.
An independent review rated that looser on time and stricter on the exit code, and asked for the check of the reason that the test now has.
