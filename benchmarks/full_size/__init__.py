"""The main job in real time: complete, unchanged clients ingest, match, train and score.

It runs on one machine, or in steps on many. docs/performance.md has the commands.
"""
