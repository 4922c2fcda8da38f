# EIO on one copy of the ledger blocked the run

**Found by.** The independent test of faulty hardware.

**How it showed.** With the coordinator's ledger unreadable and three intact copies, `export` failed and no term started.

**Cause.** Only a checksum mismatch counted as damage.

**Fix.** A reader goes on to the next copy, and reports the error if there is none. The coordinator starts its term without its copy, and sets it
aside only when it has a published history to write. A machine with an unreadable ledger or job keeps its disk id and reports that, and the next record brings both files.

**Test.** `test_unreadable_history_is_replaced_by_the_next_record`, `test_machine_with_an_unreadable_file_keeps_its_vote` and `test_reader_uses_another_copy_or_reports_the_error`.

**Rejected.** Treating EIO as damage everywhere. A passing error of a disk that all machines of `train` share would set every history aside at once.
For that reason a machine that cannot read `state.json`, which has its promise, still stays out until it can, or gets an empty directory.
