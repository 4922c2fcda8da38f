# Apparent conflicts between the promises and the manual

An independent list of the promises found five places where the manual seems to contradict promise 2 (a saved step is on two machines, and the run resumes from it)
or promise 3 (published steps only move forward).

| Conflict | Verdict |
|---|---|
| After `retire`, a record may have one voter, and it holds the data cursor | The promise holds. No generation trains or saves with fewer than two machines, so that record only repeats a save whose chunks were on two. It is published after the voter, the control store and the coordinator's directory have it, and the cursor follows from the job and the step. The manual now says so. |
| If a chunk's holders are unreachable for 2T, the job restarts from an older checkpoint | The code is right. Waiting would stop the job for data that it can compute. It compares each step with the ledger, publishes none again, and goes on from the saved step, so no reader sees a step twice. The manual's wording of promise 2 omitted this, and is corrected. |
| `status` says that `saved_step` is never older, but `retire --accept-unknown-saves` may move it back | The code is right. Without the option it refuses. With it, every copy of the last saves is gone, so only the last step is known not to be older. The page on `status` was wrong, and names the option now. |
| "A lost store loses no step", but some losses of the store together with a disk move it back | The code was wrong wherever it could see the loss, and is [fixed](bugs/3.17-step-moves-back.md), also for three zones. The rest has no fix and is a known issue. The sentence holds: those steps stay on their disks. |
| A resumed backup continues below a step that readers saw | The code is right. The later steps were lost with every machine, and nothing that remains knows how many there were. The run has a new `run_id` and the same hashes. The manual's wording of promise 3 now names the `run_id`. |
