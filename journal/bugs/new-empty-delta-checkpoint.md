# An empty Delta checkpoint turned off the checks of its commits

**Found by** the independent test of input. With an empty commit and checkpoint, the deleted loans returned.

**Cause.** deltalake skips an empty checkpoint, but our checks counted it.

**Fix.** An empty checkpoint does not count, and deltalake sees only the files that were checked (10.9).

**Test.** `test_empty_checkpoint_does_not_hide_an_empty_commit`.

**Cost.** None.
