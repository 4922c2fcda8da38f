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
