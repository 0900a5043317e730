"""A declared version column orders rows as the numbers or the times that it holds."""

import pytest
from msgspec.structs import replace

from fedspectra.tables.order_options import SourceOrder, VersionRule
from tests.support.tables.files import write_files


def ingest_versions(bank, versions, is_incremental=False, **options):
    """Return the label of an id to which the part with each of `versions` gives its index."""
    order = SourceOrder(mode="changes", version=VersionRule(column="v"))
    options = {"labels": bank.directory / "labels", "label_sources": {"*": order}} | options
    source = replace(bank.source, settle_seconds=0, **options)
    for label, version in enumerate(versions):
        write_files(
            source.labels, {f"{'zyxw'[label]}.csv": f"account_id,label,v\n2,{label},{version}"}
        )
        if is_incremental or label == len(versions) - 1:
            bank.store.ingest(source)
    return bank.store.get_latest().labels[2]


@pytest.mark.parametrize("is_incremental", [False, True])
@pytest.mark.parametrize(
    "versions",
    [
        ["31122025", "01012026"],
        ["311225", "010126"],
        ["31122025", "2026-01-01", "1767312000"],
        ["1012026", "31122025", "31129999"],
        [0, 10**28 - 1, 10**28, 10**29],
        [10**34 + 52, 10**34 + 53],
    ],
    ids=str,
)
def test_latest_version_applies(bank, versions, is_incremental):
    label = ingest_versions(bank, versions, is_incremental, date_order="day-first")
    assert (label, bank.store.read_problems()) == (len(versions) - 1, ())


@pytest.mark.parametrize(
    "versions",
    [
        [5, 10**40],
        [5, "1e300"],
        ["2026-01-01", 1767312000000],
        ["2026-01-01", 46_030],
        [20251231, "01012026"],
        ["2025-12-30", 31122025134500],
    ],
    ids=str,
)
def test_version_that_does_not_compare_with_the_others_is_reported(bank, versions):
    ingest_versions(bank, versions, is_incremental=True, date_order="day-first")
    (problem,) = bank.store.read_problems()
    assert problem.path


def test_versions_of_different_priorities_need_not_compare(bank):
    sources = {"*": SourceOrder(version=VersionRule(column="v")), "y.csv": SourceOrder(priority=1)}
    assert ingest_versions(bank, [1767225600123, "2026-01-02"], label_sources=sources) == 1
    assert not bank.store.read_problems()
