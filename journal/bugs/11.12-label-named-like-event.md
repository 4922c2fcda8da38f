# A label with the name of a later event lost its monotonic constraints

**Found by** the independent test of targets and metrics. Its prediction rose with a decreasing column.

**Cause.** One list names labels and events, and may have only one event, so the default dropped that name.

**Fix.** Beside another event, a shared name means only the label; such lists were refused before. `init` writes that list. Changing the default would change the hash of existing job files, so a file that relies on it in this case is refused, with both ways to write it.

**Test.** `test_a_label_with_the_name_of_an_event_is_constrained` in tests/tuning/test_written_targets.py.

**Cost.** Such a job file needs one more line.
