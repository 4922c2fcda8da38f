"""The control store: leader election and one more copy of the published head."""
