"""All numerics versions in plain NumPy, written from docs/reference alone.

Nothing here imports exactring. Change it only to follow a change of the manual.
"""
