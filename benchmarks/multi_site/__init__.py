"""The banks without graphs of `benchmarks.consortium`, against replicas on other machines.

It runs in steps on machines that you provide. docs/performance.md has the commands.
"""
