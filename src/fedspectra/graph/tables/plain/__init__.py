"""The conversion of Parquet batches that need no clean-up, straight from the file to arrays.

It takes a few kernel calls and reports no errors. A batch with any other value goes through the
general conversion instead, which defines the result (journal/first-update.md).
"""
