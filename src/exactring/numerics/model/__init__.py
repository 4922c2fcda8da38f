"""Forward and backward arithmetic of the network."""
