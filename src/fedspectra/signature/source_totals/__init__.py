"""Compares a bank's transfers with `input.control_totals`, the totals of its source system.

    histogram   the rows of a snapshot by time, and how late they were delivered
    comparison  each period's total beside its rows
    episodes    runs of periods that differ
    checker     which differences are overdue, and the evidence of an update

docs/control-totals.md states the rules.
"""
