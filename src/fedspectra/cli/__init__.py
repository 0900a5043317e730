"""The `fedspectra` command."""
