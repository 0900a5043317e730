"""Reconciliation: from the banks' private control totals to published scores.

The scores are inputs of the detector, like those that banks compute. So this package alone uses
operations whose last bits can differ between CPUs. docs/reconciliation.md describes the method.
"""
