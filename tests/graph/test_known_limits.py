"""Deliveries of files that the graph store is known to read incorrectly."""

import pytest

from tests.graph.test_row_order import LabelFiles


@pytest.mark.xfail(
    reason="K12: the copy equals a delivery in which the fraud label is the correction",
    raises=AssertionError,
    strict=True,
)
def test_correction_survives_a_copy_of_unnumbered_files_without_times_and_state(bank):
    files = LabelFiles(bank)
    files.write_part("review.csv", [(2, 0)])
    files.write_part("alerts.csv", [(4, 1), (2, 1)])
    assert files.ingest_labels()[2] == 0
