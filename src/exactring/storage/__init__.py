"""What a run stores: checkpoints, the ledger, directories and backups."""
