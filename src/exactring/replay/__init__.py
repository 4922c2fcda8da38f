"""Serial and parallel replay of a bundle."""
