"""The detectors of faulty machines, and the one policy that quarantines them."""
