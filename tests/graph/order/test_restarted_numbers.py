"""A counter that restarts by a fall of 1, or into a gap, delivers the files of a late number."""

import pytest

from tests.support.graph.banks import Bank
from tests.support.graph.export_jobs import LabelFiles


def list_restarted_deliveries(numbers):
    """The files arrive in the order of their exports. The last one withdraws the label."""
    labels = [1] * (len(numbers) - 1) + [0]
    return [*zip(numbers, labels, strict=True)], labels[-1]


def list_late_deliveries(numbers):
    """The files are exported in the order of their numbers, and one of them arrives last."""
    exports = [(number, int(number != numbers[-1])) for number in sorted(numbers)]
    return sorted(exports, key=lambda export: export[0] == numbers[-1]), exports[-1][1]


@pytest.mark.parametrize("numbers", [[2, 1], [1, 2, 4, 5, 3]])
def test_restart_and_late_file_have_equal_inputs_and_opposite_labels(tmp_path, numbers):
    inputs, true_labels, read_labels = [], [], []
    for list_deliveries in (list_restarted_deliveries, list_late_deliveries):
        (directory := tmp_path / list_deliveries.__name__).mkdir()
        files, listings = LabelFiles(Bank(directory)), []
        deliveries, true_label = list_deliveries(numbers)
        for number, label in deliveries:
            labels = files.deliver_part(f"labels_{number:02}.csv", [(2, label)])
            paths = files.directory.iterdir()
            listings.append({(p.name, p.read_bytes(), p.stat().st_mtime_ns) for p in paths})
        inputs.append(listings)
        true_labels.append(true_label)
        read_labels.append(labels[2])
    assert inputs[0] == inputs[1]
    assert (true_labels, read_labels) == ([0, 1], [1, 1])
