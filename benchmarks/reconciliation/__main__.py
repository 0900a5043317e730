"""`python -m benchmarks.reconciliation [cost] [windows] [scenarios] [--quick]`

Recall on streams is measured by `benchmarks.stream_detection`.
"""

import argparse
import json
from collections import Counter, defaultdict

from benchmarks.reconciliation.cost import measure_counting, measure_exchange, measure_mailbox
from benchmarks.reconciliation.scenarios import count_scenario_outcomes
from benchmarks.reconciliation.windows import count_window_outcomes


def summarize_flags(outcomes: Counter) -> dict:
    """Return [flagged, all] of `outcomes`, which counts (is reconciled, is faulty, is flagged)."""
    return {
        f"{state}_flagged{suffix}": [
            outcomes[is_reconciled, is_faulty, True],
            outcomes[is_reconciled, is_faulty, True] + outcomes[is_reconciled, is_faulty, False],
        ]
        for is_reconciled, suffix in ((False, "_without_counts"), (True, ""))
        for is_faulty, state in ((True, "faulty"), (False, "healthy"))
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", default=["cost", "windows", "scenarios"])
    parser.add_argument("--quick", action="store_true")
    arguments, result = parser.parse_args(), {}
    if "cost" in arguments.parts:
        for is_matching in (False, True):
            name = "hub_with_matching" if is_matching else "hub"
            result[name] = measure_exchange(10 if arguments.quick else 400, is_matching)
        result["mailbox"] = measure_mailbox(300 if arguments.quick else 10_000)
        result["counting"] = measure_counting(3_000_000 if arguments.quick else 120_000_000)
    for index, messiness in enumerate((0.0,) if arguments.quick else (0.0, 0.5, 1.0)):
        seeds = range(300 + 10 * index, 310 + 10 * index)[: 1 if arguments.quick else None]
        if "windows" in arguments.parts:
            outcomes = sum(
                (count_window_outcomes(seed, messiness, 30) for seed in seeds), Counter()
            )
            result[f"windows_messiness_{messiness}"] = summarize_flags(outcomes)
        if "scenarios" in arguments.parts:
            by_name, account_count = defaultdict(Counter), 500 if arguments.quick else 15_000
            for key, count in count_scenario_outcomes(seeds[0], messiness, account_count).items():
                by_name[f"{key[0]}_messiness_{messiness}"][key[1:]] += count
            result |= {name: summarize_flags(outcomes) for name, outcomes in by_name.items()}
    print(json.dumps(result))


if __name__ == "__main__":
    main()
