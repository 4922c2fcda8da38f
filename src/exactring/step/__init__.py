"""One worker's step: schedules computation and communication, and checks the results."""
