"""A machine's launch, leave and run switch."""
