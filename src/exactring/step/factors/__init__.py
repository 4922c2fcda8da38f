"""Gradients that travel as their two int8 factors instead of as sums."""
