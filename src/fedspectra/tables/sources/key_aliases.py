"""The keys of a topic's records that are read as another key.

A spooled record cannot be corrected. So after a change of the option `columns`, a record without a
role's new key keeps its earlier one, unless a record shows that the two have different meanings.
"""

from collections.abc import Collection, Mapping

from fedspectra.tables.columns import Header, normalize_name
from fedspectra.tables.source import (
    ACCOUNT_ROLES,
    BANK_ROLES,
    CONTROL_TOTAL_ROLES,
    TRANSFER_ROLES,
    TableOptions,
)
from fedspectra.tables.sources.renamed_keys import has_conflict
from fedspectra.tables.sources.spool import Spool

_DEFAULT_KEYS = {role: role for role in ACCOUNT_ROLES + TRANSFER_ROLES + CONTROL_TOTAL_ROLES}
_DEFAULT_KEYS |= dict.fromkeys((*BANK_ROLES, "account_bank"), "")


def parse_renamed_keys(text: str) -> dict[str, str]:
    """Return the normalized pairs of "NEW:OLD,NEW:OLD", or raise `ValueError`."""
    pairs = (each.split(":") for each in text.split(",") if text)
    keys = {normalize_name(new_key): normalize_name(key) for new_key, key in pairs}
    if not all([*keys, *keys.values()]) or keys.keys() & keys.values():
        raise ValueError(text)
    return keys


def update_key_aliases(spool: Spool, options: TableOptions, renamed: Mapping[str, str]) -> bool:
    """Set the `role_keys` and `key_aliases` of `spool`. Return whether either has changed.

    `renamed` is the result of `parse_renamed_keys`.
    """
    state = spool.record.topic
    keys = {role: normalize_name(key) for role, key in (_DEFAULT_KEYS | options.columns).items()}
    read_keys = {
        *keys.values(),
        *map(normalize_name, [*(options.features or ()), *options.deletions]),
    }
    role_keys, aliases = dict(state.role_keys), dict[str, str]()
    for role, key in keys.items():
        if key:
            if (earlier := role_keys.get(role, []))[-1:] != [key]:
                names = spool.record.parts.keys() - spool.list_damaged_names() if earlier else ()
                role_keys[role] = _select_equivalent_keys(spool, names, earlier, key)
            unread = {*role_keys[role]} - read_keys - {*map(normalize_name, options.ignore)}
            aliases |= dict.fromkeys(sorted(unread), key)
    for new_key, key in renamed.items():
        if new_key not in read_keys:
            aliases[new_key] = aliases.get(key, key)
        elif key not in read_keys:  # The options name the new key too.
            aliases[key] = new_key
    is_changed = (role_keys, aliases) != (state.role_keys, state.key_aliases)
    state.role_keys, state.key_aliases = role_keys, aliases
    return is_changed


def remove_conflicting_keys(spool: Spool, part_names: Collection[str]) -> None:
    """Remove the `role_keys` of `spool` that one of `part_names` shows another meaning of."""
    role_keys = spool.record.topic.role_keys
    for role, keys in role_keys.items():
        role_keys[role] = _select_equivalent_keys(spool, part_names, keys, keys[-1])


def _select_equivalent_keys(
    spool: Spool, part_names: Collection[str], earlier_keys: list[str], key: str
) -> list[str]:
    """Return the `earlier_keys` whose values equal those of `key` in the parts, and then `key`."""

    def has_other_values(name: str, earlier_key: str) -> bool:
        header = Header(name, spool.list_columns(name))
        first, second = (header.list_spellings(each) for each in (earlier_key, key))
        return bool(first and second) and has_conflict(
            *spool.read_part(name, [first[0], second[0]])
        )

    others = (each for each in earlier_keys if each != key)
    return [*(e for e in others if not any(has_other_values(n, e) for n in part_names)), key]
