"""The Python voter client."""
