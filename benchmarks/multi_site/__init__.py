"""Real banks against replicas on other machines, checked against the five promises.

Unlike the other benchmarks, this one runs in steps on machines that you provide.
docs/performance.md has the commands.
"""
