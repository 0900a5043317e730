"""Generates one consortium and replays it, in a worker process."""

import argparse

from benchmarks.stream_detection.replay import report_feed
from benchmarks.stream_detection.variants import Variant, evaluate_variants

from .consortium import Consortium
from .feeds import build_feed
from .network import draw_account_counts

VARIANTS = {"own table": Variant(), "reconciled": Variant(reconciled_period=1)}


def create_consortium(arguments: argparse.Namespace, seed: int) -> Consortium:
    size_range = arguments.min_accounts, arguments.max_accounts
    account_counts = draw_account_counts(seed, arguments.banks, *size_range)
    return Consortium(seed, account_counts, arguments.days, arguments.messiness)


def evaluate_seed(arguments: argparse.Namespace, seed: int) -> tuple[dict[str, list], list[str]]:
    """Return each bank's outcomes by variant, and descriptions of the false incidents."""
    consortium = create_consortium(arguments, seed)
    faulty_banks = consortium.select_faulty_banks(arguments.faulty_share)
    runs = [
        report_feed(build_feed(consortium, index, index in faulty_banks), consortium.bank_ids)
        for index in range(arguments.banks)
    ]
    return evaluate_variants(runs, VARIANTS)
