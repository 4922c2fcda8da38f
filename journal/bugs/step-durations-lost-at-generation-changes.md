# `saved` events lacked the durations of steps before a generation change

**Found by** reading the event log of 64 real machines with a crash every 30 s: the events up to step 38 had 13 durations.

**Cause.** The durations had one copy, which was deleted before it was logged.

- Only rank 0 reported them. A machine that joins can become rank 0, and has none.
- Each worker cleared its list when a save started. If the generation ended before the publication, the report was dropped with the save.

**Fix.** A worker keeps the durations by step until it learns of their publication. Rank 0 reports all of them, and the other ranks those of earlier generations, so the
reports of a steady generation do not grow with the worker count. The leader logs the steps after its last `saved` event, each from the lowest rank that has it.

**Limits.** A step that is recomputed from an older checkpoint is logged again, because its time was spent again. A leader that dies between a publication and its event [lost that event](KB53-failure-and-event-not-stored.md).
A generation's first step is in `step_durations_s` and also before `training_resumed`, so the sum of stops and slow steps overstates the lost time by that step's excess.

**Test.** `test_each_saved_step_has_one_duration` in `tests/faults/test_event_logs.py`.
