"""Export, verification, replay and reports."""
