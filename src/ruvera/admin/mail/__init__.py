"""Sends members their codes by email."""
