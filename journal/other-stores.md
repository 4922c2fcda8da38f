# Leaders with different stores

## Problem

[skipped-voters.md](skipped-voters.md) let a leader without proof finish the job, and let a backup or a lease count as proof. Both took something for granted about the *other* leader.

- A leader F finished at step 1500 without its voters. They followed a leader L with another store, which then answered 100. If L had published an edit, the hashes differed.
- L had run without the run's `--backup` or `--store`, so F found no trace of it, and published step 20 after 300.

The known bugs KB1 to KB4 were filed as undecidable without `--backup`, but several processes had evidence that nobody read.

## The rule

A record announces what its store may later do alone (`Coordination`), and whoever takes over from it must honour that.

| Part | Why |
|---|---|
| A backup or a lease is proof only if the last publication had `--retire-after`, and named that witness | Otherwise no successor was obliged to write there. |
| A takeover without that witness withholds, also the last step | The witness is listed like a missing machine, so `retire --accept-unknown-saves` ends the wait, and no new command is needed. |
| F writes its last record to the backup under a fixed name, and L looks for it in each round of reads | One request. Only a run with `--retire-after` and a takeover pays it. |
| L writes an edit there before it publishes, and F finishes only the revision that readers have seen | Of the two, at least one sees the other. F's own edit is unsafe too: L may be past its `from_step`. |
| Without a backup, F does not finish if a worker has listed a second coordinator | That is the set-up in which a mere partition gives two leaders. |

## Options that we rejected

| Option | Verdict |
|---|---|
| L holds a lease on the backup, and F waits for its end | A suspended machine's clock stops. The read for each round needs no clock. |
| F never finishes without proof | An unattended job with the default store would need an operator after each loss of its machines. |
| Every takeover without a backup withholds until the last step | It closes the last pair below. But the loss of `--run-dir`, which must lose nothing, would end the status, the ledger and the exports of a running job. |
| F finishes, and shows no step | Its bundle is a publication too, and nobody could export without `--output`. |
| L writes to the backup or store that the record names, although it was not given | The usual reason for leaving the option out is that it is down. |
| A new leader delays its head until the workers have reconnected | Built first. It delayed each restart's first generation, which three tests of the failover time showed. Now only reads wait. |

## The evidence that KB1 to KB4 had left unused

| Who has it | Now |
|---|---|
| Another coordinator that the workers list | A leader asks it for all that it knows, whether or not it leads, before a takeover or a new run, and every T while it lacks voters. |
| A follower | It reads the store's record every second, and keeps it in `--run-dir` at each change of voters. |
| The leader's own memory, if its store and directory are restored under it | Its publications are evidence for its later terms. |
| A worker's memory, if its disk is restored under it | It reports the record that the disk has forgotten. |
| A machine that has joined the run, but has no record yet | It prevents a new run. |
| A running machine that has not reconnected yet | Reads wait for the longest delay between a worker's attempts, which no longer grows with T. |
| The bundle at `--output`, while L runs | L looks for it twice a second after a takeover, and exits. |
| The coordinator's copy of the history; a refusal that a retired machine has stored | Already used. |
| Machines that were restarted with another `--coordinator` | They [tell their former URLs](bugs/moved-workers-look-lost.md), and their leader asks those. |
| The storage that has `--output` | It has the [voter records](bugs/output-hides-another-leaders-edit.md) of a run without a backup. |
| The peers' lists, and the count of machines | Not used. They name machines that may be lost for good, so waiting for them fails the legal history of each pair. A running one connects by itself. |

## What each wait costs

The times are from `term_started` to the first answered step, for two machines and T = 5 s on one host with a load of about 80 on 32 cores. Each range is of five starts. The other waits last as long as their cause.

| Situation | Before | Now |
|---|---|---|
| Reads and a new run in the first 1.25 s of a term with the default or an empty store | Answered | Wait: 1.26 to 1.30 s, and 1.9 s for one new run |
| A takeover or a new run, while a listed coordinator is silent | Goes on | Waits 2 s, up to three times: 4.26 to 4.32 s, and 6.6 s for one new run |
| A restart, while a listed coordinator is silent | The head is found after 0.07 to 1.85 s | After 0.05 to 0.10 s |
| Each round of reads after a takeover, with `--retire-after` and `--backup` or `--output` | Nothing | One request: with a local backup, the median of 100 reads rose from 2.2 to 4.9 ms, and in a second run from 3.2 to 18.3 ms. `saved_step` is null if it takes over 0.7 s, and an edit waits for it |
| A takeover or a retirement without a backup, while the storage of `--output` is down or full | A retirement publishes | Pauses until it is up |
| The start of a term while `--output` does not answer | Goes on | Waits at most 2 s, as for a backup |
| A takeover without the `--backup` and `--store` of a run with `--retire-after` | Publishes | Trains, and withholds until a restart with the option, or `retire` |
| A takeover with another store, without the `--backup` of any other run, or the `--output` of one that had none | Publishes | Likewise, but finishes the job |
| Most voters' disks are replaced at once, with `--store` or `--backup` but without `--retire-after` | Publishes | Withholds until `retire` or the last step, as with the default store |
| The last step without proof, with no backup, the default store and several listed coordinators; or with an edit | Finishes | Pauses until `retire` |

## What remains

A leader decides on the messages that it receives, and on its own memory and disk. In each pair below these are the same, byte for byte, up to random ids.
The first history is one that the manual promises to survive with an answer. In the second, the same answer moves the step back.

All of them need a run without a witness: no `--backup`, and no `--output` in a shared and writable directory. A coordinator that lacks the one that its record names withholds, so leaving it out makes no further case. [Three pairs](#with-a-witness) remain with a witness.

In every second history, the machines and coordinators that know later steps are down or cut off until that answer. A timeout does not help, because they stay away for longer, and in the first history they do not exist or never return.
That includes a running worker that still waits for a silent host: its connection lasts until the heartbeats are missed, its attempt for up to 4T, and its resolver may keep the old address for longer. No bound on that delay exists for the leader to wait out.
Nothing can be left behind for the purpose either: what the later leader could write to is exactly what is lost, restored or away. Each process that was away from it has the same memory in both histories, and each that was with it is away now.

| Case | Legal history | The other |
|---|---|---|
| A new run (KB4) | The job's first start: an empty store, and two empty machines. | Others have reached step 74, and are down. The store is lost, and two empty machines connect. |
| An empty store, and retired voters (KB2) | Eight voters and the coordinator go down at step 20, and its disk is lost. The eight return. | The eight go down at step 20, and are retired. Others reach step 60 and go down, the store is lost, and the eight return. |
| The same with one remaining voter | Three voters and the coordinator go down at step 20. Its disk and C's are lost. A, B and an empty C return. | A and B go down at step 20, and are retired. C and new machines reach step 60, and go down. The same two disks are lost. |
| A snapshot of the store, and retired voters (KB1) | Eight voters and the coordinator crash at step 20. Six return to the intact store, and are a read quorum. | The store is snapshotted then. Those six stay down and are retired, and others reach step 60. All go down, the snapshot is restored, and the six return. |
| Snapshots of the store and of a disk (KB3) | A, B, C and the coordinator crash at step 24, and B is destroyed. A and C return. | The store and A's disk are snapshotted then. A and B reach step 74 without C, and crash. Both snapshots are restored, and A and C return. |
| Two voters, a lost store and a snapshot (KB3) | A, B and the coordinator crash at step 24, and its disk is lost. A and B return. | A's disk is snapshotted then. A and a new C reach step 74 without B, and crash. The store is lost, A is restored, and A and B return. |
| An operator's `retire` | The coordinator and its voters crash at step 20. It restarts, and the operator retires the voters, which are lost. | In between, a coordinator with another directory has led them to step 60. With an empty store, the one voter that the operator retires is the only one that knew of an earlier retirement. |

The last case has two leaders, each of which must answer in a history that it cannot tell from the bad one. The run has the default store, no backup, and workers with one URL.

1. F's machines are lost at step 20. F gets new ones, and must finish the unattended job.
2. F's directory is lost at step 20. L starts at the same URL, hears all voters, and must publish step 100, with an edit if its job file has one.
3. F crashes at step 20. L runs as in 2, and then goes down with its voters. F returns, and sees history 1, so it finishes. F and its machines go down. L and its voters return, and see history 2 with a restart, so they answer 100.

No message passes between the two sides in 3, so no protocol is safe in 3 and answers in both 1 and 2.

The same holds if F has a `--store` but no `--retire-after`. In 1, its machines return with empty disks under their names. In 2, its store is lost for good, and L has a replacement at another URL. In 3, F's store is down whenever L runs.

### With a witness

| Case | Legal history | The other | Why the witness does not help |
|---|---|---|---|
| A new run, with `--output` and no backup (KB4) | The store and all machines are lost at step 74, and the unattended job must finish, which only a new run can. Or the operator empties them to start again with the same command, and that run must show its steps. | The store is lost, and the machines are only down. | It has the same records in all three, and no ledger or checkpoint. A new run that withheld its steps would serve the first history, but not the second. [An attempt](bugs/KB4-new-run-beside-output.md) stalled both. |
| A snapshot of the store, while the witness is down, or was down from an ordinary change of voters until the crash (KB1, KB3) | The crash of those rows above, during an outage of the witness. The manual promises that a restart and the loss of one voter are answered without it. | The restore of those rows, during the same outage. | It answers in neither, or has the same last record in both. |
| An operator's `retire former-backup`, `former-store` or `former-output` | That location is gone for good. | A coordinator still uses it. | This leader cannot reach it in either. |

A coordinator with an empty store at a former URL also hears the notices of a run that it does not know, and begins a new one. In the legal history, the operator has moved one cluster away from that address, and given it to a second cluster of the same job, which may have a run of its own. In the other, the operator meant the same cluster. Only the intent differs.

### A stop

A stop binds a coordinator B that was running, and must not bind one that started later. Suppose that B has exchanged no message with the store or the leader since its start, and that the voters reboot before B hears them.

1. The stop precedes B's start by an hour. B's clock is an hour behind, and the voters' clocks are right.
2. The stop follows B's start. B's clock is right, and the voters boot with clocks that are an hour ahead.

The stored times and the clocks' readings are the same. No counter survives a reboot, and no message has passed between B and anyone who knew of the stop. A suspended voter whose clocks stand still gives the converse.

A B that the leader has reached is [listed in the stop](bugs/KB46-stop-lists-processes.md), and needs no clock. Absence from that list proves nothing: B may have been cut off since its start, or still loading its job, which is history 2.

## The review, and the fixes that followed

An independent reviewer tried to refute the first version. The pairs and the three histories hold as arguments. But the code did not meet their premise in three ways, which are [fixed](bugs/new-gaps-between-stores.md), and five parts were not proved. All five are now built.

| Part | Built | Rejected |
|---|---|---|
| Every case, if all coordinators share an `--output` | [Voter records beside it](bugs/output-hides-another-leaders-edit.md) | Records in it. We tried one: 0.2.0 then refuses the directory as not empty, and a write that arrives after another leader's bundle makes `verify` fail. Counting them as proof: the directory may be local or unwritable. |
| A finish without proof and without `--retire-after` | [L withholds](bugs/takeover-without-witness-answers-after-end.md) if it lacks the backup or output of its record, and still finishes | F pauses until `retire`: a job whose pods return with empty disks would need an operator, where 0.2.0 finished. L withholds for a former store too: built, and removed when the independent test of a lost etcd failed, which replaces it under another name and expects the step. L asks the former store: it would send the etcd password to addresses that the operator has withdrawn. |
| A silent listed coordinator | [Each URL has its own schedule](bugs/silent-coordinator-blocks-workers.md) | All URLs at once: two coordinators with private stores would split the workers at random. |
| Workers that were restarted with another `--coordinator` | [They tell the former URLs](bugs/moved-workers-look-lost.md) | Asking them at their last addresses: it needs fixed ports, and finds no machine that has joined since. |
| Clocks decide whether an undelivered `stop` binds | [Its age](bugs/KB46-stop-and-second-store.md) | |

The review also left five leads.

| Lead | Result |
|---|---|
| A relayed stop checks only the settings hash | True: it stopped another run of the same job. It now names its run. |
| `--store` is compared as a raw string | True: another order of the endpoints made a takeover withhold, and two relative SQLite paths could look equal. Records now have one spelling. |
| Listed URLs never expire | Kept, because the store of a coordinator that nobody lists any more may still be used. But once a record had 32, a new one was dropped; it now displaces one that no worker lists. |
| The model check sets `machine_count` to 0 | Only the rule for a finished job with two voters read it, and [wrongly](bugs/finished-job-needs-both-voters.md). No decision reads it now. |
| The simulator's wait is not 1.25 s | It is T/4, which is the product's at the default T, and its workers' delays scale with T too. The 133 simulated tests of this rule give the same results with 1.25 s. |
