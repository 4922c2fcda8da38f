"""The loss of a logit. "Where to add" in docs/internals/architecture.md says how to add one."""
