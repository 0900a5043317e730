"""Where a flagged bank's row counts differ from a counterparty's."""

from typing import Literal

from fedspectra.protocol.base import ClientId, Message

Direction = Literal["debit", "credit"]
DIRECTIONS: tuple[Direction, ...] = ("debit", "credit")


class Disagreement(Message, frozen=True, kw_only=True):
    """A period in which a bank's rows with one counterparty differ from that counterparty's."""

    counterparty: ClientId
    direction: Direction
    start_time: int
    end_time: int
    kind: Literal["missing", "extra"]
