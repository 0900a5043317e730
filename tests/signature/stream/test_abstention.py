from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.abstention import list_unreliable_statistics
from fedspectra.signature.stream.summaries import STATISTIC_INDICES


def test_new_accounts_do_not_silence_the_statistic_of_an_open_incident():
    incident = Incident(
        kind="phantom", rate=0.3, evidence={"new_pairs": 5.0}, first_snapshot=2, opened_version=3
    )
    index = STATISTIC_INDICES["new_pairs"]

    assert index in list_unreliable_statistics(1.1, [], 0, 1000)
    assert index not in list_unreliable_statistics(1.1, [incident], 0, 1000)
