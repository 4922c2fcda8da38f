"""What earlier releases stored: their frozen readers, and migrations."""
