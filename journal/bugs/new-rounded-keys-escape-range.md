# Rounded keys escaped a range, and the text of a float32 escaped a value

**Found by.** The independent test of the clients and connectors.

**Symptom.** A carried `123456789007..123456789056` excluded 0 records instead of 50 once the keys were `1.23457E+11`. An excluded `123456007` was included as Java's `1.2345601E8`. Both were silent, also in commit e7e2432.

**Cause.** Only exclusions by value looked for rounded cells. The text of a float32 has nearly as many digits as the key, so its length shows nothing.

**Fix.** A range refuses a rounded cell that is within its rounding error of an end. Other cells are on one side, whatever they stand for. A float32, or a cell that equals the end, is
refused only if the range selected exact long integers before, since an ignored column may hold amounts.

Texts like `1.2345601E8` and `123456010.0` count as float32 if all those of a chunk above 2^24 have the digits of one, with 24 bits of evidence. Without that threshold, amounts in thousands would count.

**Test.** `test_key_that_rounds_across_the_end_of_a_range_is_refused`, `test_text_of_a_float32_key_is_refused` and their two counterparts in `tests/data/test_respelled_inputs.py`.

**Cost.** One more pattern for each text of a column with excluded long keys; not measured. A chunk with only a few distinct float32 texts has too little evidence, and counts as exact.

**Still open.** After one accepted input of float32 keys far from the ends, the column counts as amounts, and a later float32 near an end is not refused. Recording only the cells near an end
was not tried, for lack of time; alone, it would refuse a column of float32 amounts in a later week. `test_range_checks_its_ends_after_an_input_of_distant_float32_keys` is expected to fail.
