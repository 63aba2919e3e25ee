"""Formatting and parsing of the text that people read and write."""
