"""The routes of a collective and their dataflow. It knows arrays, not models."""
