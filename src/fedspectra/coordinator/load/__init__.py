"""Congestion control, and the detection of a slow replica. None of it is a safety decision.

journal/congestion.md and journal/slow-replica.md have the measurements behind the constants.
"""
