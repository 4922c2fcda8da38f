# A replay that had matched all its steps was `interrupted`

**Found by** the independent test of the operator's tools: a ring replay with `--until-step`, whose workers had exited before the coordinator got SIGTERM.

**Cause.** Without voters, the final status names no step.

**Fix.** The verdict then uses the step that the coordinator's directory has published. It may be outdated, but it has matched.

**Test.** `test_the_verdict_needs_no_voters`. The reproduction script passes.
