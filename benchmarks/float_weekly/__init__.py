"""A float model of the weekly job, fast enough on a GPU to choose its settings at full size."""
