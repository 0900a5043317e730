"""Account scores: on request, continuously, and with their explanation."""
