"""Restart and rejoin times with a long history."""
