"""Open regressions against earlier releases. Each test asserts the earlier behaviour."""
