"""Device sessions, their admission, and the relaying of their frames."""
