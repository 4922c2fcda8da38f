# The first week after a released bundle missed changed keys beside the matches

**Found by** the independent test of the typed keys. `LN7` beside an excluded `7`, and dates with day and month swapped, passed with exit code 0.

**Cause.** Earlier releases stored no shapes, and readers 1 to 3 no order of a key's dates.

**Fix.** The digests still tell two things. An included key that is an excluded one with letters before its number, or after it, is refused, except among hexadecimal keys, which contain each other by chance. So is a column without a stored order whose excluded dates all have two readings; one with a day above 12 shows the order, or is lost, which was already refused.

**Not fixed.** `MG7` beside an excluded `LN7` has the bytes of a second branch, and the bundle does not say whether that branch is new (`test_equal_weeks.py`).

**Test.** `test_released_bundle_refuses_changed_keys_beside_a_match` in `tests/ingest/keys/test_changes.py`, which was an expected failure.

**Cost.** An unchanged file with such keys or dates is refused once, until the exclusions are restated.
