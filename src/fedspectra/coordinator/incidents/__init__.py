"""The incident log, and the notifications to the operator."""
