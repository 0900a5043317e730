"""The periods in which a bank disagrees with its peers in general, of which it tells each peer.

An episode needs far less evidence than an alarm, and has no tolerance for lateness or payrolls. It
says only that the peer is not to blame.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.matching.evidence import RATE_COUNT
from fedspectra.matching.ledger import (
    CREDIT,
    HOLDERS,
    NO_SERIES,
    PEER,
    UNMATCHED,
    WINDOW_SLOTS,
    Records,
)
from fedspectra.matching.parameters import Parameters

MAX_EPISODE_COUNT = 8
"""Those of a status. One per holder is reserved for the bank's latest incident."""
_NO_EPISODE = -1


@compile_kernel
def find_episodes(
    rows: Records,
    slot: int,
    peer_count: int,
    ratio_table: NDArray[np.float32],
    parameters: Parameters,
) -> list[tuple[int, int, int, int]]:
    """Return the holder, the first and the last age, and the rate's index of each episode.

    `rows` have the results of `rate_rows` in `slot`.
    """
    ratios = np.zeros((2, WINDOW_SLOTS, RATE_COUNT), np.float32)
    for row in rows:
        if row["series"] != NO_SERIES and row["direction"] == CREDIT:
            _add_ratios(ratios[row["holder"], slot - row["slot"]], row, ratio_table)
    periods, indices = [(0, 0, 0)][:0], np.full((2, WINDOW_SLOTS), _NO_EPISODE)
    for holder in range(2):
        for first, last in _find_periods(ratios[holder], parameters.episode_level):
            indices[holder, last : first + 1] = len(periods)
            periods.append((holder, first, last))
    by_peer = np.zeros((len(periods), peer_count, RATE_COUNT), np.float32)
    for row in rows[: len(rows) * bool(periods)]:
        if row["series"] != NO_SERIES and row["direction"] == CREDIT:
            index = indices[row["holder"], slot - row["slot"]]
            if index != _NO_EPISODE:
                _add_ratios(by_peer[index, row["peer"]], row, ratio_table)
    episodes = [(0, 0, 0, 0)][:0]
    for index, (holder, first, last) in enumerate(periods):
        evidence = _compute_common_evidence(by_peer[index], parameters.vendor_share)
        if holder == PEER and _count_lost_peers(by_peer[index], parameters.episode_level) > 1:
            episodes.append((holder, first, last, RATE_COUNT - 1))
        elif evidence.max() >= parameters.common_level:
            episodes.append((holder, first, last, int(evidence.argmax())))
    while len(episodes) > MAX_EPISODE_COUNT - len(HOLDERS):
        _merge_nearest(episodes)
    return episodes


@compile_inline_kernel
def _add_ratios(sums: NDArray[np.float32], row: np.void, ratio_table: NDArray[np.float32]) -> None:
    """Add the log likelihood ratios of `row` by rate, with a limit just above its usual share."""
    code = row["share_code"]
    limit_code = min(row["limit_code"], code + code // 4 + 3)
    for rate in range(RATE_COUNT):
        sums[rate] += ratio_table[code, limit_code, int(row["state"] == UNMATCHED), rate]


@compile_kernel
def _find_periods(ratios: NDArray[np.float32], level: float) -> list[tuple[int, int]]:
    """Return the first and the last age of each period of one rate in `ratios`, from the latest.

    They are the most likely sequence of rates (Viterbi), where each change costs half of `level`.
    """
    scores = np.append(np.full(RATE_COUNT, -level / 2), 0.0)  # The last state is no fault.
    sources = np.zeros((len(ratios), len(scores)), np.uint8)
    for age in range(len(ratios) - 1, -1, -1):
        best = scores.argmax()
        changed = scores[best] - level / 2
        for state in range(len(scores)):
            sources[age, state] = state if scores[state] >= changed else best
            ratio = ratios[age, state] if state < RATE_COUNT else 0.0
            scores[state] = max(scores[state], changed) + ratio
    periods, state, last_age = [], int(scores.argmax()), 0
    for age in range(len(ratios)):
        source = int(sources[age, state]) if age + 1 < len(ratios) else RATE_COUNT
        if source != state:
            if state < RATE_COUNT:
                periods.append((age, last_age))
            state, last_age = source, age + 1
    return periods


@compile_kernel
def _count_lost_peers(ratios: NDArray[np.float32], level: float) -> int:
    """Return the peers of `ratios` [peer, rate] with `level` of evidence for the highest rate.

    A peer's extra rows leave its true ones matched, so it is this bank that has lost a partition.
    """
    count = 0
    for by_rate in ratios:
        count += by_rate[-1] >= level and by_rate.argmax() == RATE_COUNT - 1
    return count


@compile_kernel
def _compute_common_evidence(ratios: NDArray[np.float32], prior: float) -> NDArray[np.float64]:
    """Return, by rate, the log likelihood ratio that all peers of `ratios` [peer, rate] have it.

    Each peer has a higher rate with the probability `prior`. So faults at several peers are no
    episode here, which would come back to them as an explanation.
    """
    sums = np.zeros(1 + RATE_COUNT)
    for by_rate in ratios:
        if by_rate.any():
            higher = -np.inf
            for index in range(RATE_COUNT, -1, -1):
                ratio = by_rate[index - 1] if index else 0.0
                sums[index] += np.logaddexp(np.log(1 - prior) + ratio, np.log(prior) + higher)
                higher = max(higher, ratio - 1)
    return np.asarray(sums[1:] - sums[0])


@compile_kernel
def _merge_nearest(episodes: list[tuple[int, int, int, int]]) -> None:
    """Replace the two successive `episodes` of one holder that span the least time with one."""
    spans = [
        episodes[i + 1][1]
        - episodes[i][2]
        + 2 * WINDOW_SLOTS * (episodes[i + 1][0] - episodes[i][0])
        for i in range(len(episodes) - 1)
    ]
    index = spans.index(min(spans))
    later, earlier = episodes[index], episodes.pop(index + 1)
    episodes[index] = later[0], earlier[1], later[2], max(later[3], earlier[3])
