"""How a process gets from its stored log to membership: rejoin, cold start and recovery."""
