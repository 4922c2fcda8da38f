# A hazard's AUC was overstated on censored rows

**Found by** the independent test of targets and metrics. 0.8348 instead of 0.8185, which passed a gate. With 120 horizons, `--by` also exhausted the memory (11.21).

**Cause.** All events of an interval had one mean weight, in dense histograms for each pair of intervals.

**Fix.** One sparse table of integer sums by hazard, segment, label and scores. The weights of each of an interval's 64 segments are applied at the end, so the order of the rows still does not matter.

**Test.** tests/scoring/test_censoring_weights.py compares AUC, log loss and Brier score with row-wise Kaplan-Meier weights and scikit-learn, and bounds a segment's memory.

**Cost.** Continuous durations give up to 64 times as many cells for the events. Not timed.
