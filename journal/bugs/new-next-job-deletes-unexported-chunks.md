# The next job deleted the chunks of an unexported run

**Found by** the independent fault test: one flipped bit in a machine's ledger, a restart, and then the next job.

**Cause.** The empty history that replaces a damaged one named no job, so no switch moved the chunks to `runs/`.

**What failed.** The first fix kept only the settings hash of `state.json`. That left four gaps:

- If `state.json` itself was damaged or deleted, the chunks were still deleted.
- So they were by a next job that differs only in its exclusions, which has the same settings hash.
- The machine forgot that its job had ended, unless it had `history.done`. It was refused if it joined the next job before the others.
- A run in `runs/` with a damaged state or job file was not offered to its own coordinator. A leaver with a damaged current state exited with 5.

**Fix.** `history.summary`, outside `history/` and with a checksum, has the settings hash, the run id, and whether the run had ended. It is written at a worker's start, within a heartbeat of a run's first record,
at the job's end, and for a history that a handover brings. A directory with chunks and a damaged history is described by it, until it has a record again.
Directories of earlier releases have none at their first start. There the job file names the job, and the run counts as ended, so the machine moves it to `runs/` for any other job.
The machines of `train` and a local `replay` skip that: they never switch, and a replay's settings hash is not its job's. Requiring `history.done` instead missed the first two releases, and refused a finished replay.
The independent test of this fix showed that a next job with other exclusions still took such chunks as its own. So any revision but those of the job files counts as another job; after an edit, that machine starts empty.

**Rejected.** Letting the leader recognize chunks by their hashes: a machine that was down has no retained step, and two jobs can share step 0.

**Cost.** Like an undamaged machine, it joins another job only once its own is known to have ended. Each worker reads two small files in each heartbeat interval.

**Tests.** `tests/cluster/test_damaged_history_binding.py`, and with real processes `test_next_job_keeps_the_chunks_of_machines_with_a_damaged_state`.
Real clusters also passed with a flipped bit in the state, job, ledger, summary or end mark, followed by the next job, a switch back and an export.
