"""The stages of a cluster's round, and its takeover."""
