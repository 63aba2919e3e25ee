"""The state machine of the election, and its rules."""
