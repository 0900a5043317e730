"""Five ways to draw a ledger. Time is in windows; nodes from `account_count` are external."""

from dataclasses import dataclass

import numpy as np

FEATURE_COUNT = 8


@dataclass
class Ledger:
    features: np.ndarray
    src: np.ndarray
    dst: np.ndarray
    amount: np.ndarray
    time: np.ndarray


def draw_activity(rng, count, exponent):
    activity = np.minimum(rng.pareto(exponent, count) + 0.3, count / 20)
    return activity / activity.sum()


def draw_contacts(rng, account_count, duration, kind):
    """A degree-corrected block model: Poisson transfers on fixed contacts, plus one-off pairs."""
    density, external_share, repeat_share, homophily = [
        (8, 0.2, 0.6, 0.8),
        (25, 0.5, 0.8, 0.6),
        (4, 0.75, 0.3, 0.7),
        (12, 0.05, 0.45, 0.4),
    ][kind] * np.append(rng.lognormal(0, 0.3), rng.uniform(0.85, 1.15, 3))
    block_count = 8
    blocks = np.sort(rng.integers(block_count, size=account_count))
    offsets = np.searchsorted(blocks, np.arange(block_count + 1))
    sending = draw_activity(rng, account_count, rng.uniform(1.3, 2.5))
    receiving = np.cumsum(draw_activity(rng, account_count, rng.uniform(1.1, 2)))
    external = draw_activity(rng, 3 * account_count, 1.5)
    bounds = np.append(0, receiving)[offsets]

    def draw_pairs(count):
        src = rng.choice(account_count, count, p=sending)
        within = rng.uniform(bounds[blocks[src]], bounds[blocks[src] + 1])
        position = np.where(rng.random(count) < homophily, within, rng.random(count))
        dst = np.minimum(np.searchsorted(receiving, position), account_count - 1)
        is_external = rng.random(count) < external_share
        dst[is_external] = account_count + rng.choice(len(external), is_external.sum(), p=external)
        is_incoming = is_external & (rng.random(count) < 0.5)
        return np.where(is_incoming, [dst, src], [src, dst])

    window_rows = density * account_count
    contacts = draw_pairs(int(window_rows * repeat_share / rng.uniform(2, 5)))
    rates = rng.gamma(1, size=contacts.shape[1])
    chosen = rng.choice(
        len(rates), int(window_rows * repeat_share * duration), p=rates / rates.sum()
    )
    one_offs = draw_pairs(int(window_rows * (1 - repeat_share) * duration))
    src, dst = np.hstack([contacts[:, chosen], one_offs])
    features = rng.normal(size=(block_count, FEATURE_COUNT))[blocks] * 0.8
    features += rng.normal(size=features.shape)
    amount = rng.lognormal(4, 1.2, len(src)).round(2)
    return Ledger(features, src, dst, amount, rng.uniform(0, duration, len(src)))


def draw_urn(rng, account_count, duration, kind):
    """A growing graph: each transfer repeats, answers, closes a triangle or attaches to a hub."""
    density, *shares = [
        (6, 0.35, 0.1, 0.15, 0.4),
        (14, 0.6, 0.05, 0.05, 0.3),
        (3, 0.1, 0.02, 0.3, 0.6),
        (9, 0.3, 0.3, 0.1, 0.3),
    ][kind] * rng.lognormal(0, [0.3, 0.15, 0.15, 0.15, 0.15])
    node_count = int(account_count * rng.uniform(1, 2))
    activity = draw_activity(rng, account_count, 2)
    scale = rng.normal(3, 0.8, node_count)
    step_count = int(8 * (duration + 1))
    count = int(density * account_count / 8)
    src, dst = rng.choice(account_count, count, p=activity), rng.integers(node_count, size=count)
    last_partner = rng.integers(node_count, size=node_count)
    for _ in range(step_count - 1):
        earlier = len(src) - 1 - rng.integers(min(len(src), 8 * count), size=count)
        action = rng.choice(4, count, p=np.divide(shares, sum(shares)))
        fresh_src = rng.choice(account_count, count, p=activity)
        fresh_dst = np.where(
            rng.random(count) < 0.6, dst[earlier], rng.integers(node_count, size=count)
        )
        new_src = np.choose(action, [src[earlier], dst[earlier], src[earlier], fresh_src])
        new_dst = np.choose(
            action, [dst[earlier], src[earlier], last_partner[dst[earlier]], fresh_dst]
        )
        last_partner[new_src] = new_dst
        src, dst = np.append(src, new_src), np.append(dst, new_dst)
    time = (np.arange(len(src)) + rng.random(len(src))) / (8 * count) - 1
    features = rng.lognormal(size=(account_count, FEATURE_COUNT))
    features[:, 0] *= activity * account_count
    amount = np.exp(scale[src] + rng.normal(0, 0.7, len(src))).round(0)
    return Ledger(features, src, dst, amount, time)


def draw_gravity(rng, account_count, duration, kind):
    """Accounts on a ring pay nearby shops from a price list, and have weekly standing orders."""
    density, external_share, order_share, radius = [
        (10, 0.3, 0.15, 0.01),
        (6, 0.8, 0.4, 0.05),
        (20, 0.6, 0.02, 0.02),
        (5, 0.1, 0.3, 0.15),
    ][kind] * rng.lognormal(0, [0.3, 0.08, 0.2, 0.3])
    position = rng.random(account_count)
    shop_count = account_count // 8
    shops = np.argsort(position)[:: account_count // shop_count][:shop_count]
    shops = np.where(rng.random(shop_count) < external_share, account_count + shops, shops)
    popularity = np.cumsum(draw_activity(rng, shop_count, 1.5))
    activity = rng.lognormal(0, 0.9, account_count) * (rng.random(account_count) > 0.1)
    count = int(density * (1 - order_share) * account_count * duration)
    src = rng.choice(account_count, count, p=activity / activity.sum())
    target = (position[src] + rng.laplace(0, radius, count)) % 1
    shop = np.minimum(np.searchsorted(popularity, target), shop_count - 1)
    amount = rng.lognormal(2.5, 1, shop_count).round(1)[shop] * rng.geometric(0.15, count)

    order_count = int(density * order_share * account_count / 4)
    week_count = int(np.ceil(4 * duration))
    order_src = rng.integers(account_count, size=order_count)
    order_dst = rng.integers(account_count * (1 + 3 * external_share), size=order_count)
    order_time = (rng.random(order_count) + np.arange(week_count)[:, None]).ravel() / 4
    angle = 2 * np.pi * position
    features = rng.normal(size=(account_count, FEATURE_COUNT))
    features[:, :2] += 2 * np.column_stack([np.sin(angle), np.cos(angle)])
    return Ledger(
        features,
        np.append(src, np.tile(order_src, week_count)),
        np.append(shops[shop], np.tile(order_dst, week_count)),
        np.append(amount, np.tile(10.0 * rng.integers(1, 50, order_count), week_count)),
        np.append(rng.uniform(0, duration, count), order_time),
    )


def draw_churn(rng, account_count, duration, kind):
    """A Chung-Lu graph whose activities, mixing and pairs are partly redrawn every window.

    Its parameters vary continuously between banks, so `kind` has no effect.
    """
    density, exponent = rng.lognormal(2, 0.6), rng.uniform(1.1, 2.5)
    homophily, external_share, repeats = rng.uniform([0.3, 0.02, 0.2], [0.9, 0.6, 3])
    kept_share, fixed_amount_share = rng.uniform([0.4, 0], [0.9, 0.3])
    base_activity = draw_activity(rng, account_count, exponent)
    position = np.arange(account_count) / account_count
    pair_count = int(density * account_count / (1 + repeats / 2))
    pairs, windows = np.zeros((3, 0)), []
    for window in range(int(np.ceil(duration))):
        pairs = pairs[:, rng.random(pairs.shape[1]) < kept_share]
        count = max(int(pair_count * rng.lognormal(0, 0.03)) - pairs.shape[1], 0)
        cumulative = np.cumsum(base_activity * rng.lognormal(0, 0.3, account_count))
        source_position = rng.random(count)
        is_near = rng.random(count) < homophily + rng.normal(0, 0.01)
        target = np.where(is_near, source_position + rng.normal(0, 0.04, count), rng.random(count))
        ends = np.searchsorted(cumulative / cumulative[-1], [source_position, target % 1])
        external = np.flatnonzero(rng.random(count) < external_share)
        ends[rng.integers(2, size=len(external)), external] = account_count + rng.integers(
            5 * account_count, size=len(external)
        )
        pairs = np.hstack([pairs, np.vstack([ends, rng.lognormal(4, 1, count).round(2)])])
        is_repeated = rng.random(pairs.shape[1]) < 0.5
        rows = pairs.repeat(1 + is_repeated * rng.poisson(repeats, pairs.shape[1]), axis=1)
        is_varied = rng.random(rows.shape[1]) > fixed_amount_share
        rows[2] = (rows[2] * rng.lognormal(0, 0.3 * is_varied)).round(2)
        windows.append(np.vstack([rows, window + rng.random(rows.shape[1])]))
    angle = 2 * np.pi * position[:, None] * rng.integers(1, 3, FEATURE_COUNT)
    features = np.sin(angle + rng.uniform(0, 6, FEATURE_COUNT)) * rng.uniform(0.7, 2)
    src, dst, amount, time = np.hstack(windows)
    return Ledger(features + rng.normal(size=features.shape), src, dst, amount, time)


def draw_segments(rng, account_count, duration, kind):
    """Customer segments of unequal size, and external receivers whose popularity is Zipfian."""
    density, homophily, repeat_share = rng.uniform([5, 0.5, 0.15], [30, 0.9, 0.75])
    external_share = [0.2, 0, 0.6, 0.85][kind]
    segment_count = 12
    segments = np.sort(
        rng.choice(segment_count, account_count, p=rng.dirichlet([2] * segment_count))
    )
    sending = rng.pareto(rng.uniform(1.4, 3), account_count) + 1
    receiving = np.cumsum(rng.pareto(rng.uniform(1.1, 2.5), account_count) + 1)
    bounds = np.append(0, receiving)[np.searchsorted(segments, np.arange(segment_count + 1))]

    def draw_pairs(count):
        src = rng.choice(account_count, count, p=sending / sending.sum())
        within = rng.uniform(bounds[segments[src]], bounds[segments[src] + 1])
        position = np.where(
            rng.random(count) < homophily, within, rng.uniform(0, bounds[-1], count)
        )
        external = account_count + rng.zipf(1.3, count) % (5 * account_count)
        is_external = rng.random(count) < external_share
        return np.array(
            [src, np.where(is_external, external, np.searchsorted(receiving, position))]
        )

    count = int(density * account_count * duration)
    contacts = draw_pairs(int(density * account_count * repeat_share / 5))
    repeated = rng.choice(contacts, int(count * repeat_share), axis=1)
    src, dst = np.hstack([repeated, draw_pairs(count - repeated.shape[1])])
    features = rng.normal(size=(segment_count, FEATURE_COUNT))[segments] * rng.uniform(0.5, 1.2)
    features += rng.normal(size=features.shape)
    amount = rng.lognormal(4, 1.2, count).round(2)
    return Ledger(features, src, dst, amount, rng.uniform(0, duration, count))


MECHANISMS = {
    "segments": draw_segments,
    "contacts": draw_contacts,
    "urn": draw_urn,
    "gravity": draw_gravity,
    "churn": draw_churn,
}
