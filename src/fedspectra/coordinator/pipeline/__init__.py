"""From a bank's request to a committed version: validation, acceptance and aggregation."""
