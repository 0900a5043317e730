"""Entry point of `python -m fedspectra`."""

from fedspectra.cli.main import main

main()
