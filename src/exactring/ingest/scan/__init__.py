"""The first pass of `prepare`: tasks that parse splits, repeated until they confirm the plan."""
