# Verdicts on eight conflicts between promises

The independent list of promises named these conflicts. Each was checked against the code.

| Id | Conflict | Verdict |
|---|---|---|
| N1 | With defaults, a wrong computation could publish a wrong hash, and `train` keeps a blamed machine. | The code was wrong, and is [fixed](bugs/6.1-flipped-bit-publishes-wrong-hashes.md): a second machine recomputes every slice. A kept machine is restarted and still checked in every step, and eight failed checks without a save fail the job. [bit-flip-campaign.md](bit-flip-campaign.md) has the measurement. |
| N2 | `train`, and a cluster on one host, publish a step that is in two directories of one disk. | No fix is possible: one host has no second machine, and refusing would remove `train`. The README states the limit. The description of `--machine` was wrong in saying "disks", because the product knows data directories and cannot see what hardware they share. It is corrected, and the trial cluster now names the limit. |
| N8 | Activations, logits, level tables and weights saturate without an error. | No promise is broken. The promise is about sums, whose saturation depends on their order; those are bounded by proof, or fail the job. These four are bounds of the model, applied to one sample or after the global sum. The table of counters lacked `weight_constraint`, and now says why level tables have none. |
| N12 | "A core that gets most rows wrong fails its first step" held only with some probability. | The code was wrong, and is fixed with N1: by default every row is compared, also with one computing worker. The probabilities apply to a lower `--recompute-fraction`. |
| N14 | "Every connection is mutual TLS", but local links and `etcd://` are plaintext. | The sentence was the wrong one; both exceptions were documented elsewhere. A local link is authenticated by the same handshake, and drops encryption only if the accepting end finds both addresses on its host. Reading it takes packet capture there. `etcd://` is the user's choice. The sentence now names both. |
| N16 | "Only an overflow gives `failed`", but bad data and repeated mismatches do too. | The sentence was wrong. It describes the fault checker, under faults that must never fail a job, and now says so. The checker is as strict as before. |
| N19 | The worker gave up its handover after max(25 s, 4T), whatever was left. | The code was wrong, and is [fixed](handover-confirmation.md): a handover ends when its copies are confirmed, and that time now limits only a lack of progress. No program can extend a notice of 30 s, so the log names what is unconfirmed, and only exit code 0 releases a disk. |
| N22 | Saves come at least every 30 s, but are 10 ms per worker apart. | The second was wrong above 3,000 workers. `Saver.get_save_flags` marks a save overdue after 30 s, which overrides the spacing. Corrected. |

## The statements of 0.2.0

A second list named the statements that had become weaker since d4ffc713, and the conflicts between pages. Each verdict is that of the code's author, and some rest on reading alone.

| Verdict | Statements |
|---|---|
| Restored in the product | Replicas and copies are rebuilt at once, and a generation starts with a save after a loss. Shards get their second copy at once. Steps do not wait for a suspect. A second machine confirms each gradient sum, also in pairs. A finished job can shrink to two machines. `init` fails if its trials overflow |
| True, but lost from the manual | A cell written like an excluded value stays excluded. Ranges of weeks, and like `100A..120A`. Two warnings of `rebuild`. A step that was saved without `--validate` counts only if it is an archive |
| Replaced by a safer rule | A leader with an empty store waits for every voter. A disk with a vote exits with 6. Every step is recomputed, instead of a few rows. An equal output exits with 0. An ambiguous category is refused. A new exclusion without a record erases absent keys |
| Kept, since nothing is unchecked | A replay computes each step once, and is itself the second computation. An upload whose ETag is its MD5 is not read back |
| Not restored | `007` stays beside a new exclusion of `7` in any file, or the result would depend on the split into files. A new value like `3/15/20` that matches nothing only warns. The votes of an unfinished earlier run move only with all its voters. The README's figures on real machines were not repeated |
| The page was wrong | "Always" and "never an older step" lacked the limits of the fault model. Also corrected: which commands can be repeated, exit codes 0 and 4, the chart's `minWorkers` and preemptible disks, what `rebuild` compares and needs, what a probability and a dataset hash depend on, censored events, and the ledger's loss under forward sampling |
