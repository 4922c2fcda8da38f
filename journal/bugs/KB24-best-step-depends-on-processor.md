# The best step could depend on the processor

**Found by** reading, when validation was designed. It was never observed.

**Cause.** The log loss of one label used NumPy's `log` and `log1p`, whose last bit depends on the instruction set. Two steps whose losses agree to 15 digits could change their order. The sums were exact already, and so is the loss of a target matrix.

**Fix.** The logarithm is a series of additions, multiplications and divisions, which IEEE 754 rounds alike everywhere. It is within 1e-15 of the library's, relatively.

**Test.** `test_another_last_bit_of_the_logarithm_changes_no_loss`.

**Cost.** A reported `log_loss` can differ from an earlier release's in its last digit.
