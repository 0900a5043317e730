"""Converts the stream logs of formats 1 and 2, which releases 0.2 and 0.3 wrote.

A record is the decoded MessagePack, in which an array is the bytes of an `.npy` file.
"""

import io
from typing import Any

import numpy as np

from fedspectra.signature.stream.arrivals import Arrivals
from fedspectra.signature.stream.slots import Clock
from fedspectra.signature.stream.traffic import DailyCycle, DatedLevel

Record = dict[str, Any]

_STATISTIC_NAMES = (
    *("repeated_ids", "identical_rows", "near_copies", "new_pairs", "dormant_pairs", "dense_block"),
    *("id_gaps", "time_gaps", "missing_backlog", "thinning", "one_way_flow", "silent_accounts"),
    *("silent_shards", "silent_banks", "silent_channels", "volume", "reversed_roles"),
    *("reversed_pairs", "scaled_amounts"),
)
_PANEL_GROUPS = np.array([0, 1, 2, 3, 6, 7, 4, 5, 6, 7], np.uint8)
"""By former group. The groups 4 and 5 had shards of account ids, whose rates are set to 0."""
_PAUSE_FIELD_COUNT = 6


def migrate_record(record: Record) -> Record:
    """Return `record` in format 3, with its position, fitted models and corrections."""
    state = record["state"]
    if feed := record["report"].get("feed"):
        feed["is_suspended"] = "max_pause" not in feed
        shares = {(start, end): share for start, end, share in feed.get("corrections", ())}
        for each in record["incidents"]:
            each["remaining_share"] = shares.get((each.get("started_at"), each.get("ended_at")), 1)
    if record["format_version"] == 1:  # It had one clock, and no unscored rows.
        time, _, _, _, slot_count, delivery_count, size = state["clock"]
        # A bank with dates stored that NumPy scalar as an array.
        size = float(decode_array(None, size)) if isinstance(size, bytes) else size
        state["clock"] = Clock(time, slot_count, time, 0, delivery_count, size)
        arrivals = Arrivals(end=time, max_end=time, last_start=time)
        state["arrivals"] = arrivals if state["profile"]["calendar"] else None
    state["profile"] = _migrate_profile(state["profile"])
    return record | {"format_version": 3, "statistic_names": _STATISTIC_NAMES}


def decode_array(_type: Any, content: bytes) -> Any:
    """Return the array in the `.npy` file `content`. This is a `dec_hook` of msgspec."""
    return np.load(io.BytesIO(content))


def _migrate_profile(profile: Record) -> Record:
    """Return a `Profile` from one that had a field for each model in place of measures."""
    panel, silence, novelty = profile["panel"], profile["silence"], profile["novelty"]
    volume_state, benign_shares, groups, rates = (
        decode_array(None, each)
        for each in (
            profile["volume_state"],
            silence["benign_shares"],
            panel["groups"],
            silence["rates"],
        )
    )
    measures: dict[str, Record | None] = {
        "RepeatedIds": {"ceiling": profile["ceilings"].get("repeated_ids")},
        "IdenticalRows": {"ceiling": profile["ceilings"].get("identical_rows")},
        "NearCopies": {"ceiling": profile["ceilings"].get("near_copies")},
        "NewPairs": {key: novelty[key]["new_pairs"] for key in ("means", "variances")},
        "DormantPairs": {key: novelty[key]["dormant_pairs"] for key in ("means", "variances")},
        "IdGaps": profile["id_sequence"],
        "TimeGaps": profile["time_gaps"],
        "OneWayFlow": {} if profile["lacks_direction"] else None,
        "SilentAccounts": {"benign_share": benign_shares[0]},
        "SilentBanks": {"benign_share": benign_shares[2]},
        "ScaledAmounts": profile["amount_quantiles"] and {"quantiles": profile["amount_quantiles"]},
    }
    for name in ("DenseBlock", "SilentChannels", "Volume", "ReversedRoles", "ReversedPairs"):
        measures[name] = {}
    traffic: DailyCycle | DatedLevel
    if calendar := profile["calendar"]:
        row_counts, pauses = (decode_array(None, calendar[key]) for key in ("row_counts", "pauses"))
        traffic = DailyCycle.create(row_counts[0], pauses, calendar["pause_row_count"])
        measures["MissingBacklog"] = {"pause": volume_state[:_PAUSE_FIELD_COUNT]}
        measures["Thinning"] = profile["thinning"]
    else:
        traffic = DatedLevel(profile["median_row_count"], volume_state[0], int(volume_state[1]))
    hours = range(24) if profile.get("has_scheduled_rows") else profile.get("batch_hours", ())
    silence |= {
        "rates": rates * (groups // 2 != 2),
        "direction_shares": profile["direction_shares"],
    }
    return {
        "measures": [{"type": name, **each} for name, each in measures.items() if each is not None],
        "traffic": traffic,
        "amount_edges": novelty["amount_edges"],
        "panel": panel | {"groups": _PANEL_GROUPS[groups]},
        "silence": silence,
        "scheduled_hours": tuple(hours),
        "closed_hours": profile.get("closed_hours", {}),
    }
