"""The officer's, registrar's and operator's tasks before and after the vote."""
