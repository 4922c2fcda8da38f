"""Reader versions 1 to 4, frozen: they rebuild and score what they made."""
