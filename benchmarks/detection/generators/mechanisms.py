"""Three ways to draw a ledger. Time is in windows; nodes from `account_count` are external."""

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


MECHANISMS = {"contacts": draw_contacts, "urn": draw_urn, "gravity": draw_gravity}
