"""What `prepare` refuses or warns of, once it has seen the rows."""
