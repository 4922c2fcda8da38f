"""The ReadPlan: how every cell of an input is read, decided before any record is encoded."""
