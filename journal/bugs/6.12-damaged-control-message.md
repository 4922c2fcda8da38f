# A flipped bit on a control link stalled saves

**Found by.** The independent test of faulty hardware.

**How it showed.** A damaged `Published` stalled the job, and a damaged `Commit` made a machine exit with code 2.

**Cause.** Without TLS, only TCP's checksum covered a message.

**Fix.** Each fragment of a message has a CRC-32, and a mismatch closes the connection, from which both sides already recover. Histories that
machines copy or hand over have one too. The format is a WebSocket subprotocol, so a peer of another release still gets the message about protocol versions.

**Test.** `test_damaged_message_closes_the_connection_and_is_not_delivered`.
