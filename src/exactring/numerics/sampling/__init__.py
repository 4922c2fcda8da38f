"""The sample stream: which records each step trains on."""
