"""Random histories of versions, through which every interface must score with the right one."""

from contextlib import nullcontext, suppress
from functools import partial
from itertools import pairwise

import numpy as np
import pytest
from msgspec import structs

from fedspectra.client.averaging import VersionAverager
from fedspectra.client.config import ClientConfig
from fedspectra.client.model_cache import save_model_version
from fedspectra.client.prediction import score_accounts
from fedspectra.client.scoring import gate
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.gate_files import SelectionError
from fedspectra.client.scoring.held_ranges import MAX_HELD_RANGE_COUNT, add_held_range
from fedspectra.client.serving.channels import Channels
from fedspectra.client.serving.loading import StateLoader
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.learning import create_initial_parameters
from fedspectra.learning.assessment import Verdict
from tests.support.client.scoring.publisher import POLICY
from tests.support.client.version_chain import VersionChain
from tests.support.file_limits import limit_file_size
from tests.support.learning.small_banks import MODEL

UNTRAINED_ROUND_COUNT = 4
FULL_DISK_FILE_SIZE = 4096
"""Too little for a version or an epoch."""


class History:
    """The consortium, and the versions that a bank must never score with."""

    def __init__(self, first_lineage_version):
        parameters = create_initial_parameters(MODEL, 0)
        self.chain = VersionChain(POLICY, parameters, first_lineage_version)
        self.faulty_versions, self.is_training_faulty = set(), False
        self.expected_version = 0
        """That of a bank without a pin which has seen every version."""
        for _ in range(2 * UNTRAINED_ROUND_COUNT):
            self.publish_version("round", None)

    @property
    def rollback_version(self):
        return self.chain.lineages[self.chain.latest_version].rollback_version

    def publish_version(self, kind, generator):
        chain, parent = self.chain, self.chain.latest_version
        if kind == "rollback":
            sources = [
                each
                for each, lineage in chain.lineages.items()
                if lineage.trained_round_count >= UNTRAINED_ROUND_COUNT
                and each not in self.faulty_versions
                and lineage.trained_version != chain.lineages[parent].trained_version
            ]
            chain.roll_back(int(generator.choice(sources)))
            self.is_training_faulty = False
        elif kind == "policy":
            chain.set_policy()
        elif kind == "network":
            model = structs.replace(MODEL, hidden_size=80 - chain.latest.policy.model.hidden_size)
            chain.start_network(model, create_initial_parameters(model, parent))
            self.is_training_faulty = False
        else:
            self.is_training_faulty |= kind == "faulty_round"
            chain.train_round()
        if self.is_training_faulty:
            self.faulty_versions.add(chain.latest_version)
        if self.is_usable(chain.latest_version):
            self.expected_version = chain.latest_version

    def is_usable(self, version):
        lineage = self.chain.lineages[version]
        is_trained = lineage.trained_round_count >= UNTRAINED_ROUND_COUNT
        return is_trained and version not in self.faulty_versions

    def judge_candidate(self, candidate, lowest_loss, most_alerts, is_suspect):
        """A withdrawn reference holds back every version, like one whose features leak labels."""
        first_version = self.chain.lineages[candidate.version].rollback_version
        is_withdrawn = min(lowest_loss.version, most_alerts.version) < first_version
        is_withdrawn |= not {lowest_loss.version, most_alerts.version} <= {*self.chain.downloads}
        is_held = is_withdrawn or candidate.version in self.faulty_versions
        return Verdict("it is faulty" if is_held else None)


class Processes:
    """The client and the server of `bank`. Each command starts anew."""

    def __init__(self, bank, history):
        self.directory, self._history = bank.directory / "state", history
        self._bank, self._graph = bank, bank.graphs.current.graph
        self.fetch_version = partial(history.chain.fetch_version, self.directory)
        config = ClientConfig(
            kit_directory=bank.directory, state_directory=self.directory, source=bank.source
        )
        self._channels = Channels(1)
        self.loader = StateLoader(config, self._channels, SharedMetrics(1))
        self.restart_client()

    def restart_client(self):
        self._gate = VersionGate(self.directory, self.fetch_version)
        self._averager = VersionAverager(self._history.chain, self.directory)

    def run_client(self):
        latest = self.fetch_version(averager=self._averager)
        with suppress(OSError):
            save_model_version(self.directory, latest)
        self._gate.save_pending_versions()
        return self._gate.select_version(self._graph, None, latest)

    def run_predict(self, latest):
        new_gate = VersionGate(self.directory, self.fetch_version)
        return new_gate.select_version(self._graph, None, latest)

    def read_server_status(self):
        self.loader._load_state()
        return self._channels.read_status()

    def list_scoring_versions(self):
        """Return the versions of live scores, `predict` and `serve`."""
        selections = self.run_client(), self.run_predict(self.fetch_version())
        versions = [each.model_version.version for each in selections]
        return [*versions, self.read_server_status().model_version]

    def compare_api_with_server(self):
        scores = score_accounts(self._graph, None, self.directory, [0, 1])["score"]
        served = self.loader.follower.current.scorer.score_rows(np.arange(2))["score"]
        np.testing.assert_allclose(scores, served, rtol=1e-5)


@pytest.fixture
def start_processes(bank, monkeypatch):
    started = []

    def start(history):
        monkeypatch.setattr(gate, "_FIRST_REFERENCE_VERSION", UNTRAINED_ROUND_COUNT)
        monkeypatch.setattr(gate, "assess_epochs", lambda graph, examples, epochs: [*epochs])
        monkeypatch.setattr(gate, "judge_candidate", history.judge_candidate)
        started.append(Processes(bank, history))
        return started[-1]

    yield start
    for each in started:
        each.loader._pool.stop_threads()


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize(
    ("seed", "first_lineage_version"), [(0, 0), (1, 0), (2, 40), (3, 40), (0, 10**6)]
)
def test_every_interface_scores_as_a_bank_that_was_never_offline_or_reports_why_not(
    start_processes, seed, first_lineage_version
):
    generator = np.random.default_rng([seed, first_lineage_version])
    history, pinned_version = History(first_lineage_version), None
    processes = start_processes(history)
    processes.run_client()

    def check_version(version, is_reported):
        if pinned_version is not None:
            assert version == pinned_version
        else:
            assert version >= history.rollback_version and history.is_usable(version)
            assert is_reported or version == history.expected_version

    for _ in range(25):
        outdated = processes.fetch_version()
        event = generator.choice(["none", "restart", "pin", "damage"], p=[0.4, 0.25, 0.2, 0.15])
        if event == "pin" and pinned_version is None:
            pinned_version = int(generator.integers(1, history.expected_version + 1))
            pinned_version = pinned_version if history.is_usable(pinned_version) else None
            if pinned_version is not None:
                VersionGate(processes.directory).pin_version(
                    processes.fetch_version(pinned_version)
                )
        elif event == "pin":
            assert VersionGate(processes.directory).unpin_version() == pinned_version
            pinned_version = None
        elif event == "damage":
            flip_bit(generator.choice(sorted(processes.directory.glob("gate/*.bin"))))
        if event in ("restart", "damage"):
            processes.restart_client()
        kinds = ["round", "faulty_round", "policy", "rollback", "network"]
        for _ in range(generator.choice([1, 1, 3, 12])):  # The client misses all but the last.
            history.publish_version(
                generator.choice(kinds, p=[0.7, 0.04, 0.1, 0.1, 0.06]), generator
            )
        is_disk_full = generator.random() < 0.25

        with limit_file_size(FULL_DISK_FILE_SIZE) if is_disk_full else nullcontext():
            first = processes.run_client()
            slow = processes.run_predict(outdated)  # It has downloaded before the client.
            selections = [processes.run_client(), processes.run_predict(processes.fetch_version())]
            status = processes.read_server_status()

        live, is_held = selections[0].model_version.version, selections[0].hold_message is not None
        check_version(first.model_version.version, first.hold_message is not None)
        assert [each.model_version.version for each in (slow, *selections)] == [live] * 3
        check_version(live, is_held)
        assert status.is_ready or (is_disk_full and status.problem)
        if status.can_score:
            check_version(status.model_version, is_held or not status.is_ready)
        else:
            with pytest.raises(SelectionError):
                processes.compare_api_with_server()
        if status.is_ready:
            assert status.model_version == live
        if not is_disk_full:
            processes.compare_api_with_server()


@pytest.fixture(params=[0, 10**6], ids=["recorded", "derived"])
def history(request):
    return History(request.param)


def publish_versions(history, *kinds):
    for kind in kinds:
        history.publish_version(kind, None)
    return history.chain.latest_version


@pytest.mark.parametrize("missed_kind", [None, "round", "faulty_round"])
def test_restore_withdraws_the_dropped_version_that_a_bank_scores_with(
    start_processes, history, missed_kind
):
    chain, processes = history.chain, start_processes(history)
    assert processes.list_scoring_versions() == [8] * 3
    outdated = processes.fetch_version()
    chain.restore_version(6)
    expected = chain.latest_version
    if missed_kind:  # The bank also misses a second restore, which drops nothing.
        publish_versions(history, missed_kind)
        chain.restore_version(chain.latest_version)
        latest_version = publish_versions(history, missed_kind)
        expected = latest_version if missed_kind == "round" else expected

    assert processes.list_scoring_versions() == [expected] * 3
    assert processes.run_predict(outdated).model_version.version == expected
    processes.compare_api_with_server()
    publish_versions(history, "round")
    selection = processes.run_client()
    assert (selection.hold_message is None) == (missed_kind != "faulty_round")
    assert not selection.allows_version(8)


@pytest.mark.parametrize("source_version", [9, 10])
def test_restore_passes_no_held_back_version_if_the_accepted_one_remains(
    start_processes, history, source_version
):
    processes = start_processes(history)
    processes.run_client()
    publish_versions(history, "faulty_round", "faulty_round")
    processes.run_client()

    history.chain.restore_version(source_version)
    history.faulty_versions.add(history.chain.latest_version)

    assert processes.list_scoring_versions() == [8] * 3


@pytest.mark.parametrize(
    ("kind", "is_offline"), [("faulty_round", False), ("faulty_round", True), ("network", False)]
)
def test_restore_of_a_held_back_version_leaves_the_lost_one_scoring(
    start_processes, kind, is_offline
):
    history = History(0)
    chain, processes = history.chain, start_processes(history)
    processes.run_client()
    source_version = publish_versions(history, kind, "round")
    if is_offline:
        chain.roll_back(8)
    else:
        assert processes.run_client().model_version.version == 8
    history.is_training_faulty = False
    for round_count in (UNTRAINED_ROUND_COUNT, 1):
        lost_version = publish_versions(history, *["round"] * round_count)
        assert processes.run_client().model_version.version == lost_version
        processes.restart_client()

    chain.restore_version(source_version)
    history.faulty_versions.add(chain.latest_version)
    processes.loader.follower.note_rollback(processes.fetch_version())

    assert processes.list_scoring_versions() == [lost_version] * 3
    assert processes.run_client().hold_message
    chain.restore_version(8)
    assert processes.list_scoring_versions() == [chain.latest_version] * 3


@pytest.mark.parametrize("client_state", ["online", "offline", "pinned", "restarted"])
def test_restore_of_a_faulty_version_is_tested_although_no_rollback_followed_the_fault(
    start_processes, client_state
):
    history = History(0)
    processes = start_processes(history)
    processes.run_client()
    if client_state == "pinned":
        VersionGate(processes.directory).pin_version(processes.fetch_version())
    source_version = publish_versions(history, "faulty_round", "round")
    if client_state != "offline":
        processes.run_client()
    if client_state == "restarted":
        processes.restart_client()
    history.is_training_faulty = False
    lost_version = publish_versions(history, "round")
    if client_state == "pinned":
        VersionGate(processes.directory).unpin_version()
    processes.run_client()

    history.chain.restore_version(source_version)
    history.faulty_versions.add(history.chain.latest_version)

    assert processes.list_scoring_versions() == [lost_version] * 3


@pytest.mark.parametrize("case", ["online", "pinned", "missed_restore", "recovered"])
def test_restore_of_a_missed_version_is_not_compared_with_the_lost_ones(
    start_processes, history, case
):
    chain, processes = history.chain, start_processes(history)
    processes.run_client()
    source_version = publish_versions(history, "faulty_round" if case == "recovered" else "round")
    history.is_training_faulty = False
    lost_version = publish_versions(history, "round")
    assert processes.list_scoring_versions() == [lost_version] * 3
    if case == "pinned":
        VersionGate(processes.directory).pin_version(processes.fetch_version())

    chain.restore_version(source_version)
    expected = chain.latest_version
    if case == "missed_restore":
        publish_versions(history, "faulty_round")
    elif case == "recovered":
        history.faulty_versions.add(chain.latest_version)
        assert processes.list_scoring_versions() == [lost_version] * 3
        expected = publish_versions(history, "round")
    elif case == "pinned":
        assert processes.list_scoring_versions() == [lost_version] * 3
        VersionGate(processes.directory).unpin_version()
        assert processes.read_server_status().model_version == expected

    assert processes.list_scoring_versions() == [expected] * 3


def test_held_ranges_keep_every_missed_version_near_a_passed_one():
    ranges, passed_versions = (), range(0, 20_000, 2)
    for previous, version in pairwise(passed_versions):
        ranges = add_held_range(ranges, previous + 1, version)

    assert len(ranges) == MAX_HELD_RANGE_COUNT
    assert all(first - 1 in passed_versions for first, _ in ranges)
    assert [first - 1 for first, _ in ranges] == [0, *(end for _, end in ranges[:-1])]
    assert all(end - first <= max((version - first) / 4, 1) for first, end in ranges)


@pytest.mark.parametrize("restore_count", [8, 9, 30])
def test_bank_knows_the_range_of_every_restore(start_processes, history, restore_count):
    chain, processes, expected = history.chain, start_processes(history), []
    processes.run_client()
    for _ in range(restore_count):
        chain.restore_version(source_version := publish_versions(history, "round"))
        expected.append((source_version + 1, chain.latest_version))

    assert processes.run_client().model_version.skipped_ranges == tuple(expected)
    assert processes.fetch_version().skipped_ranges == tuple(expected)


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("restore_count", [8, 9, 17])
def test_many_restores_pass_no_faulty_version_if_the_accepted_one_remains(
    start_processes, restore_count, is_offline
):
    history = History(0)
    chain, processes = history.chain, start_processes(history)
    chain.restore_version(chain.latest_version)
    accepted_version = publish_versions(history, "round")
    processes.run_client()
    publish_versions(history, "faulty_round")

    for _ in range(restore_count - 1):
        chain.restore_version(chain.latest_version)
        history.faulty_versions.add(chain.latest_version)
        if not is_offline:
            processes.run_client()

    assert processes.list_scoring_versions() == [accepted_version] * 3


def test_pin_outlasts_a_restore_but_its_end_accepts_no_dropped_version(start_processes, history):
    processes = start_processes(history)
    processes.run_client()
    publish_versions(history, "round")
    VersionGate(processes.directory).pin_version(processes.fetch_version())
    history.chain.restore_version(8)

    assert processes.list_scoring_versions() == [9] * 3
    VersionGate(processes.directory).unpin_version()
    assert processes.read_server_status().model_version == history.chain.latest_version
    assert processes.list_scoring_versions() == [history.chain.latest_version] * 3


@pytest.mark.parametrize("is_client_stopped", [False, True])
def test_server_refuses_a_dropped_version_if_the_restored_one_cannot_be_stored(
    start_processes, history, is_client_stopped
):
    processes = start_processes(history)
    assert processes.list_scoring_versions() == [8] * 3
    history.chain.restore_version(6)

    if is_client_stopped:
        processes.loader.follower.note_rollback(processes.fetch_version())
    else:
        with limit_file_size(FULL_DISK_FILE_SIZE):
            processes.run_client()

    assert not processes.read_server_status().can_score


def test_server_refuses_a_dropped_version_if_a_tested_restore_cannot_be_stored(
    start_processes, history
):
    processes = start_processes(history)
    processes.run_client()
    assert publish_versions(history, "round", "round") == 10
    assert processes.list_scoring_versions() == [10] * 3
    history.chain.restore_version(9)

    with limit_file_size(FULL_DISK_FILE_SIZE):
        assert processes.run_client().model_version.version == history.chain.latest_version

    assert not processes.read_server_status().can_score
