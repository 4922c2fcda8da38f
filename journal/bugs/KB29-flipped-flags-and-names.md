# A flipped flag ended the job, and a flipped name stalled it

**Found by** the [bit-flip campaign](../bit-flip-campaign.md) (flags), and by reading the fix for a damaged decoder (names). Both were then planted in real processes.

| Value | How it showed | Fix |
|---|---|---|
| `is_exiting`, either `is_complete` | `train` exited with 0 and the state `stopped` | The state `stopped` needs a cause that no flag holds: an operator's stop, a second copy of the SIGTERM, or the last step in the record. Otherwise the term ends, and the next one trains on. |
| `is_done`, `needs_backup` | The coordinator exited | Each counts only beside its cause. |
| A tag, field name or literal of a message that only the coordinator sends | No worker could decode or understand it. The port answered, and nothing was published in 180 s. | The checksum of the options covers every struct's names and defaults, and the coordinator exits with 1. |

Decoding each sent message again would find nothing, because the encoder and the decoder share those strings.

**Tests.** `tests/cluster/coordinator/test_flipped_flags.py`, and `test_a_coordinator_with_a_flipped_name_in_its_own_messages_exits`.

**Cost.** 1.4 ms of the coordinator's processor time twice a second.

## What remains

The repeated campaign stalled after a flipped connection id, which now ends the term, and showed `recovering` after a flipped `is_training`, which the next save now restores.
Further trials stalled after a flipped time of the first read, a machine's promised epoch, and probably the flag for `--output`. The leader has hundreds of such values, so single checks will not end this. None gave a wrong hash or an older step, and a new coordinator resumed.

| General fix | Result |
|---|---|
| A second `Leader` that gets the same events, and whose actions must be equal | Tried in the simulator: two jobs with a crash and a join gave equal actions for 12,928 events. Not adopted: it doubles the work of the one core that limits a large cluster, and the coordinator's backups and witnesses change the leader's objects between events, so each needs a second copy too. |
| Ending each term after a fixed time | Not built. It bounds a stall only by that time, and a new leader without a quorum knows less than the old one. |

`test_flipped_halting_flag_does_not_delay_a_stop` is the expected failure.
