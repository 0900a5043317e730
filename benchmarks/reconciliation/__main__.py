"""`python -m benchmarks.reconciliation [cost] [windows] [--quick]`

Recall on streams is measured by `benchmarks.stream_detection`.
"""

import argparse
import json
from collections import Counter

from benchmarks.reconciliation.cost import measure_bank, measure_coordinator
from benchmarks.reconciliation.windows import count_window_outcomes


def measure_windows(seeds: range, messiness: float, bank_count: int) -> dict:
    outcomes = sum(
        (count_window_outcomes(seed, messiness, bank_count) for seed in seeds), Counter()
    )
    return {
        f"{state}_flagged{suffix}": [
            outcomes[is_reconciled, is_faulty, True],
            outcomes[is_reconciled, is_faulty, True] + outcomes[is_reconciled, is_faulty, False],
        ]
        for is_reconciled, suffix in ((False, "_without_totals"), (True, ""))
        for is_faulty, state in ((True, "faulty"), (False, "healthy"))
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", default=["cost", "windows"])
    parser.add_argument("--quick", action="store_true")
    arguments, result = parser.parse_args(), {}
    if "cost" in arguments.parts:
        for bank_count in (50,) if arguments.quick else (400, 1000):
            result[f"{bank_count}_banks"] = measure_coordinator(bank_count, 36)
        result["bank"] = measure_bank(3_000_000 if arguments.quick else 600_000_000)
    if "windows" in arguments.parts:
        for index, messiness in enumerate((0.0,) if arguments.quick else (0.0, 0.5, 1.0)):
            seeds = range(100 + 10 * index, 110 + 10 * index)[: 1 if arguments.quick else None]
            result[f"windows_messiness_{messiness}"] = measure_windows(seeds, messiness, 30)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
