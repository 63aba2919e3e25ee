"""Tickets, the forming of rosters, and the placement of roles on servers."""
