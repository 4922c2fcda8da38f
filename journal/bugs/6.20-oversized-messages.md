# A message above 128 MiB disconnected healthy workers forever

**Found by.** The independent tests of the numerics and at scale.

**How it showed.** A job with 30,000 long exclusions, a ledger page of 7,600 tensors, and the manifests of 270 archives each exceeded the limit at every attempt.

**Cause.** A message was one WebSocket frame, and a page had 2,000 entries of any size.

**Fix.** Every message travels in fragments of 256 KiB, up to 4 GiB in all, and each fragment counts as a heartbeat. A page has about 2 MiB at most.

**Test.** `test_message_above_the_frame_limit_arrives_in_both_directions` and `test_page_of_large_entries_is_bounded`.

**Reruns.** The scripts for the ledger page and the manifests timed out in their set-up on an overloaded host. Both passed with longer timeouts, and with
`--recompute-fraction 0` in the training that only prepares the case.

The script for the manifests edits a backup's manifest, which has since got a checksum, so its archives were ignored. A copy that also removes `record_hash`
resumed with 270 archives after 63 s, within the script's own timeouts.
