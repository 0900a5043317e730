"""Quality when fraud is labelled weeks late and its accounts are then closed."""
