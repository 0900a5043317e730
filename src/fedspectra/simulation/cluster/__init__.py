"""The real cluster on one machine, fed with a dataset."""
