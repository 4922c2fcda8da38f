# An unwritable standard error ended `train`

**Found by** the independent test of the operator's tools.

**How it showed.** With it on a full disk, `train` exited with 120 without training, and so did a coordinator after its job.

**Cause.** A progress line or the interpreter's last flush raised OSError.

**Fix.** The command line's standard error drops what it cannot write.

**Test.** `test_train_finishes_with_an_unwritable_standard_error`, which failed without the fix.
