"""Nothing that happens during a drop makes the drop a bank's baseline."""

from dataclasses import replace

import numpy as np
import pytest

from tests.support.reconciliation import MIDNIGHT, DailyNetwork, Network, Rounds

FIX_STEP = 72


class ChannelNetwork(Network):
    """All rows are instant. The banks in `channel_banks` say so."""

    channel_banks = frozenset()

    def create_counts(self, bank, step):
        counts = super().create_counts(bank, step)
        if bank not in self.channel_banks:
            return counts
        slots = replace(counts.slots, values=np.tile(counts.slots.values, (1, 2, 1)))
        return replace(counts, slots=slots, recount_serial=1)


def start_drop(seed, channel_banks=()):
    network = ChannelNetwork((1,) * 6, step_count=130, seed=seed)
    network.scale_rows(1, 0.75, 14, FIX_STEP)
    network.channel_banks = set(channel_banks)
    return network, Rounds(network).run_steps(range(24))


def run_revocation(rounds, steps):
    """Run `steps` without b01, and enroll it again."""
    rounds.state = rounds.state.revoke_banks(["b01"], rounds.version + 1)
    rounds.revoked_ids = {"b01"}
    rounds.run_steps(steps, lambda bank, step: bank != 1)
    rounds.revoked_ids = set()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("channel_banks", [(), (0, 2, 3, 4, 5), (0, 1, 2)])
def test_flagged_bank_keeps_its_baseline_when_it_maps_or_unmaps_its_channel(seed, channel_banks):
    network, rounds = start_drop(seed, channel_banks)
    network.channel_banks ^= {1}
    ((name, (incident,)),) = rounds.run_steps(range(24, 130)).incidents.items()
    assert name == "b01" and FIX_STEP < incident.closed_version < 90
    uses_channel = rounds.reconcilers[name]._slot_scorer._fit.is_instant.any()
    assert uses_channel == (1 in network.channel_banks and len(network.channel_banks) > 1)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("return_step", [25, 45])
def test_drop_that_outlasts_a_revocation_is_flagged_until_its_fix(seed, return_step):
    _, rounds = start_drop(seed)
    run_revocation(rounds, range(24, return_step))
    ((name, (first, second)),) = rounds.run_steps(range(return_step, 130)).incidents.items()
    assert name == "b01" and first.is_revoked
    assert second.kind == "drop" and FIX_STEP < second.closed_version < 90


def test_daily_drop_that_outlasts_a_revocation_is_flagged_again():
    network = DailyNetwork(3)
    network.scale_rows(1, 0.6, MIDNIGHT)
    steps = range(0, network.step_count, 12)
    rounds = Rounds(network).run_steps(steps[:48])
    run_revocation(rounds, steps[48:50])
    ((name, incidents),) = rounds.run_steps(steps[50:]).incidents.items()
    assert name == "b01" and [each.is_open for each in incidents] == [False, True]


def test_other_banks_are_compared_while_a_flagged_bank_stays_revoked():
    network, rounds = start_drop(0)
    network.scale_rows(2, 0.75, 60)
    run_revocation(rounds, range(24, 80))
    ((name, (incident,)),) = rounds.incidents.items()
    assert name == "b02" and 60 < incident.opened_version < 70
    assert rounds.entries["b02"].counterparty_counts == (4, 4)
