"""The detectors of sick machines, and the one policy that quarantines them."""
