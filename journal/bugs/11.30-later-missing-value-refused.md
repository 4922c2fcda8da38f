# A later week could not declare `#DIV/0!` as missing

**Found by** the cases of misread input. `prepare --preprocessing` refused it with the `repr` of `ValueRules`.

**Cause.** All value options had to equal the stored ones.

**Fix.** A numeric or date feature may gain a text that is neither, since training cannot have had it. Any other would change the meaning of trained values, and its refusal names the option.

**Test.** `test_later_dataset_may_declare_a_new_text_of_a_feature_as_missing` in `tests/ingest/test_whole_input_decisions.py`.

**Cost.** None.
