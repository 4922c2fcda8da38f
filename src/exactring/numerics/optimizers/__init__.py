"""Initial weights, and their integer updates: AdamW and Muon."""
