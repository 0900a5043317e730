"""A bank's second client, and the backup of a bank's state."""
