"""Dense chunks in a step: their sums, updates and differences."""
