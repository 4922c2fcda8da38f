# The advice of a refused warm start dropped a later week's exclusions

**Found by** the independent test of input. Week 2's model was rejected, and week 3 took its preprocessing but week 1's weights. A category that week 2 had erased had new borrowers, so `init` refused the vocabulary.
The error advised `--preprocessing` from week 1, with which week 2's erased borrower trained again.

**Cause.** The error did not say that a bundle carries only its own exclusions.

**Fix.** It now does, and the manual describes a start from an older bundle.

The refusal stays. The key is now at the end of its vocabulary, and a table is mapped in ascending order. Any vocabulary is an ascending part and a rest, so resetting the rest would also accept an unrelated one, and lose its trained rows.
If the key was last anyway, it keeps week 1's row, as a key that an included record shares does by the manual's way.

**Test.** `test_refused_older_bundle_asks_for_the_exclusions_of_later_weeks` in `tests/audit/test_warm_start.py`.

**Cost.** None.
