# A machine that was refused as retired could vote again

**Found by** a review of the limits without a witness.

**How it showed.** All voters were retired, and one of them returned and was refused. After the loss of the store, they all connected first, and the saved step moved back.

**Cause.** The refusal left nothing on the machine's disk.

**Fix.** The machine stores the record that comes with the refusal; see [choosing-the-head.md](../choosing-the-head.md#two-cases-that-no-rule-can-decide).

**Tests.** `test_retired_voter_that_was_refused_once_reveals_its_successors` in the simulator, and `test_retired_voter_that_was_refused_reveals_its_successors_to_an_empty_store` with real processes.
