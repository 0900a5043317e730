import pytest

from fedspectra.detection.accumulation import RoundContext, add_interval, list_findings
from fedspectra.detection.reconciliation.statistics import SLOT_SOURCE
from fedspectra.detection.state import BankState
from fedspectra.detection.statistics import STATISTICS
from fedspectra.protocol.evidence import STREAM_SOURCE, Interval, Score

STREAM_DROP = next(
    name
    for name, each in STATISTICS.items()
    if (each.source, each.kind, each.is_supporting) == (STREAM_SOURCE, "drop", False)
)


def add_slots(bank, slots, reconciliation_scores, stream_scores):
    for slot in slots:
        for source, scores in (
            (SLOT_SOURCE, reconciliation_scores),
            (STREAM_SOURCE, stream_scores),
        ):
            interval = Interval(token="", snapshot=slot, end_time=300 * slot, scores=scores)
            add_interval(bank, source, interval, RoundContext(slot))


@pytest.mark.parametrize("name", ["volume", "thinning"])
@pytest.mark.parametrize("scores", [{}, {"missing_rows": Score(0.0, 0.0625)}])
def test_fall_in_volume_lowers_trust_unless_counterparties_confirm_it(scores, name):
    add_slots(bank := BankState(), range(30), scores, {name: Score(6.0, 0.0625)})
    is_distrusted = any(finding.trust < 1 for finding in list_findings(bank, RoundContext(30)))
    assert is_distrusted == (not scores)


@pytest.mark.parametrize("is_reconciled", [False, True])
def test_agreement_closes_an_incident_that_the_stream_is_slow_to_close(is_reconciled):
    bank, names = BankState(), ["missing_rows"] * is_reconciled
    add_slots(
        bank, range(40), dict.fromkeys(names, Score(8.0, 0.01)), {STREAM_DROP: Score(4.0, 0.02)}
    )
    add_slots(
        bank, range(40, 47), dict.fromkeys(names, Score(0.0, 0.01)), {STREAM_DROP: Score(0.0, 0.25)}
    )
    assert [incident.is_open for incident in bank.incidents] == [not is_reconciled]
