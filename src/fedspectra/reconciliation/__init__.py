"""Compares a bank's row counts with those that its counterparties report (docs/reconciliation.md).

A *reference* is a counterparty whose counts the bank has asked for. Its count of the same transfers
is the *mirror*. An *effect* is (own - mirror) / size, where the size is the mean of the two: 0 for
agreement, and -2 if the bank has none of the rows. A *direction* is the bank's own.
"""
