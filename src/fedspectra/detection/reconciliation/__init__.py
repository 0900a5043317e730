"""The statistics that banks compute with `fedspectra.reconciliation`, and their diagnosis."""
