"""The mailbox traffic of counts in a network with a long tail, for a load generator.

Bank 0 is the largest, and a bank's share of the payments falls with its rank to the power 1.5, so
that the top 50 of 10,000 have about 90%. The first `BUSY_BANK_COUNT` are busy.
"""

import numpy as np

from fedspectra.reconciliation.reconciler import BUSY_SUBSCRIPTION, QUIET_SUBSCRIPTION

BUSY_BANK_COUNT = 400
ITEM_BYTES = 61
"""The usual ciphertext of one update."""


class MailboxTraffic:
    """Who sends counts to whom among `bank_count` banks, after the start."""

    def __init__(self, bank_count: int, seed: int = 0) -> None:
        random, weights = np.random.default_rng(seed), np.arange(1, bank_count + 1) ** 1.5
        self._subscribers: list[list[tuple[int, int]]] = [[] for _ in range(bank_count)]
        for bank in range(bank_count):
            count, period = BUSY_SUBSCRIPTION if bank < BUSY_BANK_COUNT else QUIET_SUBSCRIPTION
            # The smallest of these keys are a weighted sample without replacement.
            keys = random.exponential(size=bank_count) * weights
            keys[bank], count = np.inf, min(count, bank_count - 1)
            for reference in np.argpartition(keys, count)[:count].tolist():
                self._subscribers[reference].append((bank, period))

    def list_recipients(self, bank: int, round_number: int) -> list[int]:
        """Return the banks that get an item of `ITEM_BYTES` from `bank` before it trains.

        A bank asks the mailbox once per round, and posts if it has items. It asks again after its
        training if it has sent or received any.
        """
        subscribers = self._subscribers[bank]
        return [each for each, period in subscribers if not (round_number + each) % period]
