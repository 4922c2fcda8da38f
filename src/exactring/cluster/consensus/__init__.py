"""Commit records, quorums, and the discovery of the head."""
