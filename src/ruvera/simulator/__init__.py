"""Device fleet, fault injection and history checker."""
