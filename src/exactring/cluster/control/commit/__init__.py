"""Commit records: quorums, voters, publication, reads and the copies of the history."""
