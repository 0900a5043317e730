"""Limits the bytes that a bank posts in one round."""

from collections.abc import Container

from fedspectra.protocol.mailbox import Item

ROUND_BYTES = 64_000
"""The budget of a round among up to `_BANK_COUNT` banks. It is proportional to a greater count."""
_BANK_COUNT = 400
_FRAMING_BYTES = 8
"""An upper bound on what an item adds to a request besides its recipient and content."""


class Outbox:
    """A queue of at most one item per peer, which each round drains up to its budget.

    The caller creates no item for a peer `in` it, so that the peer's next one covers several rounds
    and a lasting overload lowers the rate of items.
    """

    def __init__(self) -> None:
        self._items: dict[str, Item] = {}
        self._budget = self._spent_bytes = 0
        self.waiting_names: Container[object] = ()
        """The peers with an item that has left this queue, but that no replica has taken yet."""

    def __contains__(self, peer_name: object) -> bool:
        return peer_name in self._items or peer_name in self.waiting_names

    def start_round(self, bank_count: int) -> None:
        """Renew the budget, for a consortium of `bank_count` banks."""
        self._budget = ROUND_BYTES * max(bank_count, _BANK_COUNT) // _BANK_COUNT
        self._spent_bytes = 0

    def add_item(self, item: Item) -> None:
        """Queue `item`, whose recipient must not be `in` this outbox."""
        assert item.bank not in self._items
        self._items[item.bank] = item

    def take_items(self) -> list[Item]:
        """Remove and return the oldest items that fit, or one larger item in an unused round."""
        items = []
        for item in self._items.values():
            size = len(item.bank) + len(item.content) + _FRAMING_BYTES
            if self._spent_bytes and self._spent_bytes + size > self._budget:
                break
            self._spent_bytes += size
            items.append(item)
        for item in items:
            del self._items[item.bank]
        return items
