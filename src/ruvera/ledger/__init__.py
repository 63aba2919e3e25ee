"""The replicated log and the election state machine. No I/O, no clock."""
