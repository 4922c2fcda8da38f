# Handovers dropped every copy of an unexported run's ledger

**Found by** the independent test of machines' leaves and run switches.

**How it showed.** Two machines stored a record that was never published. Later leavers counted them as the ledger's holders, and they handed on only chunks. All exited with 0.

**Cause.** A receiver confirmed with its stored record, and a sender offered only a published one.

**Fix.** A published history is confirmed only by a published one. A receiver whose stored record continues it marks it as published. An inactive run's stored history is handed over too, also if there is no published one.

**Test.** `test_receivers_with_an_unpublished_record_can_hand_the_ledger_on` and `test_inactive_run_with_only_an_unpublished_record_is_handed_over` in `tests/cluster/test_handover_release.py` failed before.
`tests/cli/test_random_leaves.py` runs seeded leaves, switches and read errors, deletes each released disk, and exports every run.

**Cost.** A voter that has not yet heard of a publication is sent the whole ledger.
