"""Standardized scores of a bank's appended transfers, per slot of the data's time.

    changes, reloads        the rows that a snapshot adds, however its files were rewritten
    arrivals                how far the feed has been delivered
    sample, slots, reader   a bounded sample of those rows, in slots of about 5 minutes
    rows, counter           each row's relation to earlier rows
    traffic, panel          the models that several statistics share: volume, and busy slices
    measures                one class per statistic: its fit, and its sums per slot
    pooling                 those sums over several slots, where rows are few
    profile                 a bank's fitted measures and models
    baseline                sums to deviations, with errors that a backtest has widened
    scoring                 those steps for one batch of rows, which may have to wait for more
    state, monitor          what is carried from one delivery to the next
    report                  deviations to the intervals of an update
    revisions               the slots of a closed incident, scored again after a correction
    store, files            the entry point, and its persistence

docs/detection.md defines the statistics.
"""
