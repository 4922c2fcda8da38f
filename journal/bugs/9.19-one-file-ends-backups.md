# One unreadable or damaged small file ended all backups

**Found by** the independent test of disk faults (9.19 and 9.21).

**How it showed.** After EIO for an old manifest or `backup.json`, `backup_step` never grew again. A flipped bit in the marker's `format_version` made the run and its resume exit with 2.

**Cause.** Each attempt began by reading all of them, and only a successful attempt replaced any. The marker had no checksum.

**Fix.** A manifest with a media error is skipped if its second copy or a later one is readable; otherwise the read still fails, so that no reader goes back. A writer also skips the single newest manifest of an earlier release. An unreadable marker, ledger or event log is replaced or skipped. The marker has a checksum, and an unknown version without one counts as damage.

**Tests.** `test_one_unreadable_file_stops_no_backup`, `test_an_unreadable_manifest_without_a_copy_fails_readers_but_no_writer`, `test_no_flipped_bit_of_the_marker_blocks_the_backup`.
