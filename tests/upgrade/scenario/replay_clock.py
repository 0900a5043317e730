"""The command line, with the client's clock of arrivals read from the file in `REPLAY_CLOCK`.

Matching and feed deadlines advance in real 5-minute slots, and the scenario delivers a part every
few seconds. `simulate` replaces the same method.
"""

import os
from pathlib import Path

from fedspectra.cli.main import main
from fedspectra.client.bank import Client

if __name__ == "__main__":
    Client.read_clock = lambda self: float(Path(os.environ["REPLAY_CLOCK"]).read_text())
    main()
