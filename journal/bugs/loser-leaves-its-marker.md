# A losing `predict` left its marker in a confirmed output

**Found by** the review of [simultaneous commits](simultaneous-predicts-both-fail.md). One command exited with 0, the other with 2, and readers refused the output.

**Cause.** The first commit ended by discarding the sources of all other commands, also of one that had just begun its own commit. That one had a copy without an answer, which might still add a part, so it kept its marker.

**Fix.** The first commit closes the other directories, then lists the markers, and spares the directories that they name. A commit writes its marker, and then checks that its directory is open. So it either fails before its first copy, or keeps its sources and replaces the output.
Only a later commit can still take its sources, and that one deletes its marker. Removing the marker despite the open copy was no option: a late part would then add rows to an output that readers accept.

**Test.** `test_commit_with_an_unanswered_copy_leaves_no_marker_in_the_output_of_an_earlier_one` begins the second commit at each of eight requests of the first. Five cases failed before.

**Cost.** Up to two more listings of the output, and a few small requests. As before, a commit that is killed, or is refused after an unanswered copy, leaves its marker until the command is repeated.
