"""The backward pass: which samples take part, their deltas, and the gradient sums."""
