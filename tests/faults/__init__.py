"""The outside checker and its fault scenarios. docs/internals/fault-testing.md describes both."""
