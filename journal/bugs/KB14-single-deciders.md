# One flipped bit could publish a wrong hash with default options

**Found by** the documents, as a stated limit, and shown by planting wrong values.

| Value | Fix | Test |
|---|---|---|
| A worker's index tables and objects, a packed factor, an owner's differences, a reporter's rounding | [A second machine derives each](../gradient-checksum.md) | `tests/step/test_flipped_index_tables.py` |
| An embedding row of a worker that is then lost | None was needed: in a recomputed step, the checker or the second holder has its own copy | The same; those cases passed before |
| The job while it is loaded | It is loaded until two loads have one hash, unless the run directory has that hash. The coordinator compares its copy with it. | `tests/audit/test_repeated_load.py` |
| A constant or function in the launcher of `train` | The launcher checks them before each restart, and exits with 1 | `tests/faults/test_shared_pages.py` |

The last was the likeliest error in a shared page. A restarted worker inherits it and fails a check, all workers restart, and they then agree.

The campaign also showed that an exception from a damaged table recurred in every generation, until the machine's quarantines were long. A worker now discards its state and engine after an unexpected exception. The first version also did so after a failed fetch, which would have lost unsaved steps (`tests/cluster/worker/test_failed_generation.py`).

**Cost.** [The step](../gradient-checksum.md#cost). A new job's load takes twice as long. Each restart in `train` waits for 38 ms of processor time (one measurement).

**Later.** Two gaps remained: [the memory that `train` shares](KB14-shared-launcher.md), and [the ledger entry of a lone survivor](KB14-ledger-entry-of-one-survivor.md).
