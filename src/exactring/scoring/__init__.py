"""Applying a saved model: evaluation, prediction and the float export."""
