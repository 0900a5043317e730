"""Recall and false flags of the detector, beside four baseline scores."""
