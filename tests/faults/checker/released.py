"""The section "Reports of release 0.1" of docs/window-tests.md."""

import math

RETIRED_NAMES = {
    *("volume", "internal_share", "inbound_share", "repeat_depth", "repeat_volume", "time_span"),
    *("time_resolution", "silenced_senders", "silent_receiver_excess", "isolated_accounts"),
    *("degree_cap", "silent_senders", "time_coverage", "new"),
}
COPY_NAMES = {"identical_rows", "near_copies", "far_copies", "equal_amounts"}


def convert_released_scores(scores: dict[str, float]) -> dict[str, float]:
    row_count = scores.get("sampled_rows", 1)
    coarse_count, published = (
        4 ** round(math.log(row_count, 4)) if row_count >= 1 else row_count,
        {},
    )
    for name, value in scores.items():
        base, is_error = name.split(".")[0], name.endswith(".error")
        if base in RETIRED_NAMES or (is_error and base in COPY_NAMES):
            continue
        if name == "sampled_rows":
            value = coarse_count
        elif is_error and base != "silent_sender_excess":
            value = value * math.sqrt(row_count / coarse_count)
        published[name] = float(f"{value:.2e}") if name == "degree_laplacian" else round(value, 3)
    return published
