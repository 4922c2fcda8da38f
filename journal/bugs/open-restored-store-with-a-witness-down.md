# A restored store moves the saved step back while its witness is down

**Found by** a comparison of the README's known issues with the fault model. Only the latter said that this can happen with `--backup` or a shared `--output`.

**Cause.** A store that is restored from a snapshot looks current, so its leader does not wait for the voter records of a location that is down.

**Open.** Waiting would pause every restart of a coordinator during an outage of that location. The README now lists the case.

**Test.** `test_step_does_not_move_back_after_a_restored_snapshot_beside_a_witness` in `tests/simulation/test_head_evidence.py`. It passes while the location answers, and is otherwise an expected failure.
