"""Every figure of one bank size, and the figures of other kinds of input."""

import shutil
from dataclasses import replace

from benchmarks.bank_scale.cluster import run_cluster
from benchmarks.bank_scale.dataset import APPEND_SHARE, Dataset
from benchmarks.bank_scale.processes import evict_files, run_measured
from benchmarks.bank_scale.rounds import (
    CLIENT_MODULE,
    ROUND_COUNT,
    STEADY_ROUND_COUNT,
    measure_rounds,
    prepare_dataset,
)
from benchmarks.bank_scale.stages import PHANTOM_SHARE

_STAGES_MODULE = "benchmarks.bank_scale.stages"


def measure_size(dataset: Dataset, include_rooflines: bool) -> dict:
    """Run rounds, restart, then infer and repair. The last append is ten times as large."""
    shares = [APPEND_SHARE] * STEADY_ROUND_COUNT + [10 * APPEND_SHARE]
    dataset = replace(dataset, phantom_share=PHANTOM_SHARE)
    with prepare_dataset(dataset, shares), run_cluster(dataset) as config_path:
        figures = measure_rounds(dataset, CLIENT_MODULE, config_path, ROUND_COUNT)
        state_directory = config_path.parent / "state"
        store_bytes = sum(path.stat().st_size for path in state_directory.rglob("*"))
        shutil.rmtree(dataset.directory / "appends")
        _, restart, *_ = run_measured("-m", CLIENT_MODULE, config_path, 1)
        *stages, exit_event = run_measured("-m", _STAGES_MODULE, config_path, "background")
        figures |= {f"{event['name']}_s": event["seconds"] for event in stages} | {
            "store_gb": store_bytes / 1e9,
            "restart_s": restart["elapsed_s"],
            "background_peak_anonymous_gib": exit_event["peak_anonymous_gib"],
        }
        if include_rooflines:
            rooflines = run_measured("-m", _STAGES_MODULE, config_path, "rooflines")[-2]
            figures |= {name: rooflines[name] for name in ("machine", "bound_s", "measured_s")}
        else:
            evict_files(state_directory)
            _, restart, *_ = run_measured("-m", CLIENT_MODULE, config_path, 1)
            figures["restart_without_page_cache_s"] = restart["elapsed_s"]
    return figures


def measure_inputs(dataset: Dataset) -> dict:
    """Time rounds, `inspect` and `predict` for each kind of input."""
    variants = {
        "parquet": dataset,
        "text_ids": replace(dataset, has_text_ids=True),
        "csv": replace(dataset, is_csv=True),
        "hub": replace(dataset, hub_transfer_count=dataset.transfer_count // 6),
    }
    return {name: _measure_input(variant) for name, variant in variants.items()}


def _measure_input(dataset: Dataset) -> dict:
    with prepare_dataset(dataset), run_cluster(dataset) as config_path:
        rounds = measure_rounds(dataset, CLIENT_MODULE, config_path, STEADY_ROUND_COUNT + 1)
        figures = {
            name: rounds[name]
            for name in ("first_update_s", "steady_round_s", "peak_anonymous_gib")
        }
        commands = {
            "inspect": ("--config", config_path),
            "predict": (config_path, "--output", dataset.directory / "predictions.parquet"),
        }
        for name, arguments in commands.items():
            (exit_event,) = run_measured("-m", "fedspectra", name, *arguments)
            figures[f"{name}_s"] = exit_event["elapsed_s"]
    return figures
