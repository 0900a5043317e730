"""Which rows of one pair match."""

import numpy as np
import pytest

from fedspectra.matching.ledger import (
    CREDIT,
    DEBIT,
    DELAYED,
    DISCARDED,
    OWN,
    PEER,
    PROMPT,
    ROW,
    UNMATCHED,
    Ledger,
    match_history,
)


@pytest.mark.parametrize(
    ("arrivals", "expected"),
    [
        ([(10, OWN, DEBIT), (11, PEER, CREDIT)], [PROMPT, PROMPT]),
        ([(10, OWN, DEBIT), (90, PEER, CREDIT)], [DELAYED, DELAYED]),
        ([(10, OWN, DEBIT), (10, PEER, DEBIT)], [UNMATCHED, UNMATCHED]),
        ([(10, PEER, DEBIT), (12, PEER, CREDIT)], [DISCARDED, DISCARDED]),
        (
            [(10, OWN, DEBIT), (12, OWN, CREDIT), (13, PEER, DEBIT), (90, PEER, CREDIT)],
            [DELAYED, PROMPT, PROMPT, DELAYED],
        ),
        ([(10, OWN, CREDIT), (12, OWN, DEBIT)], [UNMATCHED, UNMATCHED]),
        ([(10, OWN, DEBIT), (10, PEER, CREDIT), (11, OWN, CREDIT)], [PROMPT, PROMPT, UNMATCHED]),
        ([(10, PEER, CREDIT), (90, OWN, DEBIT), (91, PEER, CREDIT)], [UNMATCHED, PROMPT, PROMPT]),
        (
            [(10, PEER, CREDIT), (90, OWN, DEBIT), (190, PEER, CREDIT)],
            [DELAYED, DELAYED, UNMATCHED],
        ),
        (
            [(10, PEER, CREDIT), (200, OWN, DEBIT), (280, PEER, CREDIT)],
            [UNMATCHED, DELAYED, DELAYED],
        ),
    ],
    ids=[
        "instant",
        "batch",
        "opposite_payments",
        "reversal",
        "collision_with_a_debit_in_flight",
        "credit_before_debit",
        "contra_entry",
        "collision_with_a_lost_row",
        "backfill_and_later_loss",
        "collision_of_a_batch_with_a_lost_row",
    ],
)
def test_states_of_rows_with_one_hash(arrivals, expected):
    rows, ledger = np.zeros(len(arrivals), ROW), Ledger()
    rows["slot"], rows["holder"], rows["direction"] = zip(*arrivals, strict=True)
    for index, slot in enumerate(rows["slot"].tolist()):
        ledger.add_rows(rows[index : index + 1], slot)
    assert ledger.rows["state"].tolist() == match_history(rows)[0]["state"].tolist() == expected


@pytest.mark.parametrize(
    ("slots", "expected", "match_count"),
    [
        ((10, 900), [DELAYED, DELAYED], 1),
        ((10, 1600), [UNMATCHED, UNMATCHED], 0),
        ((10, 600, 700), [UNMATCHED, DELAYED, DELAYED], 1),
    ],
    ids=["collection_before_a_weekend", "expired_credit", "collision_with_a_debit_in_flight"],
)
def test_old_credit_matches_a_debit_for_five_days_unless_that_has_its_own(
    slots, expected, match_count
):
    rows = np.zeros(3, ROW)
    rows["holder"], rows["direction"] = (PEER, OWN, PEER), (CREDIT, DEBIT, CREDIT)
    rows = rows[: len(slots)]
    rows["slot"] = slots
    rows, matches = match_history(rows)
    assert rows["state"].tolist() == expected
    assert matches["peer_slot"].tolist() == [slots[0] if len(slots) == 2 else 700] * match_count


def test_history_of_another_peer_changes_no_memory_beyond_its_rows():
    rows, ledger = np.zeros(2, ROW), Ledger()
    rows["slot"], rows["direction"] = 10, (DEBIT, CREDIT)
    ledger.add_rows(rows, 10)
    buffer = np.zeros(4, ROW)
    buffer["peer"] = 1
    ledger.replace_peers([1], buffer[:1], 11)
    assert buffer["state"].tolist() == [UNMATCHED] * 4
    assert ledger.rows["state"].tolist() == [DISCARDED] * 2
