"""Confirming, and making where needed, the copies of what a leaving machine's disk holds."""
