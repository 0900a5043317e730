"""The commands that create a dataset: `generate` and `partition`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from fedspectra.cli import table_options

if TYPE_CHECKING:
    from fedspectra.simulation.fault_schedule import FaultSettings


def _create_fault_option(flag: str, description: str) -> Any:
    return typer.Option(flag, help=description, rich_help_panel="Faults")


DatasetArgument = Annotated[Path, typer.Argument(help="New directory for the dataset.")]
BanksOption = Annotated[int, typer.Option(help="Number of banks.")]
SizeRatioOption = Annotated[float, typer.Option(help="Largest bank's size over the smallest's.")]
WithheldOption = Annotated[float, typer.Option(help="Share of the labels kept for `evaluate`.")]
SeedOption = Annotated[int, typer.Option(help="Equal seeds and options give equal data.")]
CorruptedOption = Annotated[
    float, _create_fault_option("--corrupted-share", "Share of the banks with a fault, rounded up.")
]
ModeOption = Annotated[
    list[str] | None,
    _create_fault_option("--fault", "Fault mode, such as replayed_batch. Repeatable; default all."),
]
RateOption = Annotated[
    list[float] | None,
    _create_fault_option("--fault-rate", "Share of the rows. Repeatable; default 0.1 to 0.5."),
]
TimingOption = Annotated[
    list[str] | None,
    _create_fault_option(
        "--fault-timing",
        "from_start, later, ramp, intermittent or recovering. Repeatable; default all.",
    ),
]
LargestOption = Annotated[
    bool, _create_fault_option("--corrupt-largest", "Corrupt the largest banks.")
]
SharedOption = Annotated[
    bool, _create_fault_option("--shared-defect", "Give all corrupted banks the same fault.")
]


def generate_dataset(
    dataset: DatasetArgument,
    banks: BanksOption = 20,
    min_accounts: Annotated[
        int | None,
        typer.Option(
            help="Accounts of the smallest bank.", show_default="1000; 10000 with --append"
        ),
    ] = None,
    size_ratio: SizeRatioOption = 40,
    snapshots: Annotated[
        int | None,
        typer.Option(help="Number of snapshots per bank.", show_default="4; 72 with --append"),
    ] = None,
    step_share: Annotated[
        float | None,
        typer.Option(
            help="Time between snapshots over the 28-day window.",
            show_default="0.25; 5 minutes with --append",
        ),
    ] = None,
    append: Annotated[
        bool, typer.Option("--append", help="A stream: a history, then part files and late labels.")
    ] = False,
    columns: Annotated[
        str, typer.Option(help="Optional columns: a comma-separated list, all, none, or mixed.")
    ] = "all",
    messiness: Annotated[
        float, typer.Option(help="How much two banks' records of a payment differ, from 0 to 1.")
    ] = 0.3,
    event_share: Annotated[
        float, typer.Option(help="Share of the banks with growth, a merger or a fraud wave.")
    ] = 0.15,
    payday: Annotated[bool, typer.Option(help="Include a consortium-wide payday.")] = True,
    withheld_share: WithheldOption = 0.4,
    seed: SeedOption = 0,
    corrupted_share: CorruptedOption = 0.05,
    fault: ModeOption = None,
    fault_rate: RateOption = None,
    fault_timing: TimingOption = None,
    corrupt_largest: LargestOption = False,
    shared_defect: SharedOption = False,
) -> None:
    """Write a synthetic consortium with faults and ground truth."""
    from fedspectra.simulation.dataset import write_dataset
    from fedspectra.simulation.generation import GenerationSettings, generate_consortium
    from fedspectra.simulation.generation.settings import OPTIONAL_COLUMNS, STREAM_DEFAULTS

    defaults = STREAM_DEFAULTS if append else GenerationSettings()
    column_sets = {"all": OPTIONAL_COLUMNS, "mixed": None, "none": ()}
    settings = GenerationSettings(
        bank_count=banks,
        min_account_count=defaults.min_account_count if min_accounts is None else min_accounts,
        size_ratio=size_ratio,
        snapshot_count=defaults.snapshot_count if snapshots is None else snapshots,
        step_share=defaults.step_share if step_share is None else step_share,
        append=append,
        messiness=messiness,
        columns=column_sets.get(columns, tuple(dict.fromkeys(columns.split(",")))),
        event_share=event_share,
        payday=payday,
        withheld_share=withheld_share,
        seed=seed,
        faults=_create_fault_settings(
            corrupted_share, fault, fault_rate, fault_timing, corrupt_largest, shared_defect
        ),
    )
    write_dataset(generate_consortium(settings), dataset)
    _print_summary(dataset)


@table_options.add_table_options
def partition_graph(
    accounts: Annotated[Path, typer.Argument(help="Accounts table: Parquet or CSV.")],
    transfers: Annotated[Path, typer.Argument(help="Transfers table: Parquet or CSV.")],
    dataset: DatasetArgument,
    banks: BanksOption = 20,
    size_ratio: SizeRatioOption = 4,
    snapshots: Annotated[int, typer.Option(help="Number of snapshots per bank.")] = 1,
    append: Annotated[
        bool, typer.Option("--append", help="Later snapshots have only their new rows.")
    ] = False,
    assignment: Annotated[
        Literal["community", "random"], typer.Option(help="How accounts are assigned to banks.")
    ] = "community",
    withheld_share: WithheldOption = 0.4,
    seed: SeedOption = 0,
    corrupted_share: CorruptedOption = 0,
    fault: ModeOption = None,
    fault_rate: RateOption = None,
    fault_timing: TimingOption = None,
    corrupt_largest: LargestOption = False,
    shared_defect: SharedOption = False,
    *,
    options: dict[str, Any],
) -> None:
    """Split one real graph into banks, optionally injecting faults."""
    from fedspectra.simulation.dataset import write_dataset
    from fedspectra.simulation.partition import Partition, PartitionSettings
    from fedspectra.tables import BankSource, read_tables

    settings = PartitionSettings(
        bank_count=banks,
        size_ratio=size_ratio,
        snapshot_count=snapshots,
        append=append,
        assignment=assignment,
        withheld_share=withheld_share,
        seed=seed,
        faults=_create_fault_settings(
            corrupted_share, fault, fault_rate, fault_timing, corrupt_largest, shared_defect
        ),
    )
    source = BankSource(accounts=accounts, transfers=transfers, **options)
    account_table, transfer_table = read_tables(source)
    partition = Partition(account_table, transfer_table, settings)
    write_dataset(partition.export_banks(), dataset)
    _print_summary(dataset)
    print(f"{partition.internal_row_share:.0%} of the transfers are within one bank.")
    if account_table["label"].count() == 0:
        print("No account has a label. If a feature above is the label, use --column label=NAME.")
    if partition.unassigned_row_count:
        print(
            f"{partition.unassigned_row_count:,} transfers are in no bank, "
            "because neither endpoint is in the accounts table."
        )


def _create_fault_settings(
    corrupted_share: float,
    modes: Any,
    rates: list[float] | None,
    timings: Any,
    corrupt_largest: bool,
    shared_defect: bool,
) -> "FaultSettings":
    """Return the settings that the options describe. `FaultSettings` validates the names."""
    from fedspectra.simulation.fault_schedule import FaultSettings

    if corrupted_share == 0 and (modes or rates or timings or corrupt_largest or shared_defect):
        raise typer.BadParameter("the fault options need --corrupted-share above 0, such as 0.05.")
    return FaultSettings(
        corrupted_share=corrupted_share,
        modes=tuple(modes or FaultSettings.modes),
        rates=tuple(rates or FaultSettings.rates),
        timings=tuple(timings or FaultSettings.timings),
        corrupt_largest=corrupt_largest,
        shared_defect=shared_defect,
    )


def _print_summary(dataset: Path) -> None:
    import polars as pl

    from fedspectra.simulation.dataset import list_banks, read_snapshot_truth

    banks = list_banks(dataset).values()
    tables = [pl.scan_parquet(snapshots[-1].accounts, glob=False) for snapshots in banks]
    sizes = [table.select(pl.len()).collect().item() for table in tables]
    features = tables[0].drop("labelled_at", strict=False).collect_schema().names()[2:]
    truth = read_snapshot_truth(dataset)
    corrupted_count = truth.drop_nulls("fault_mode")["bank_id"].n_unique()
    print(
        f"Wrote {dataset}: {len(sizes)} banks ({corrupted_count} corrupted) with {min(sizes):,} to "
        f"{max(sizes):,} accounts, {truth.height // len(sizes)} snapshot(s) each."
    )
    print(f"{len(features)} feature(s): {', '.join(features[:12])}{', ...' * (len(features) > 12)}")
