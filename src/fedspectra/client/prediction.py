"""Fraud scores for a bank's accounts."""

import asyncio
import logging
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path
from typing import IO

import numpy as np
import polars as pl

from fedspectra.client.config import ClientConfig
from fedspectra.client.correction import load_correction
from fedspectra.client.examples import open_example_store
from fedspectra.client.participant import Participant
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.client.scoring.explanation import Explanation, explain_score
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.scorer import AccountScorer, resolve_account_ids
from fedspectra.graph.permutations import Permutation, find_permutation
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.version import Graph
from fedspectra.learning.epoch import fit_epoch
from fedspectra.protocol.errors import ConfigurationError, translate_os_errors
from fedspectra.protocol.update import ModelVersion
from fedspectra.repair.projection import project_repair
from fedspectra.system.files import replace_atomically
from fedspectra.system.locks import lock_whole_graph_work
from fedspectra.tables import TableOptions
from fedspectra.tables.write_errors import translate_write_errors

logger = logging.getLogger(__name__)

_FETCH_TIMEOUT = 20.0
_PASS_BYTES_PER_NODE = 200
"""The states of a pass over all accounts, in memory and in temporary files."""
_BATCH_SIZE = 1 << 13
_FORMULA_PREFIX = r"^[=+\-@\t\r]"


@translate_os_errors()
def fetch_model(config: ClientConfig, version: int | None = None) -> ModelVersion:
    """Download and verify `version`, or the latest version if it is None."""

    async def fetch_version() -> ModelVersion:
        async with Participant(
            config.kit_directory, config.state_directory, averages_versions=True
        ) as participant:
            return await participant.fetch_version(version, _FETCH_TIMEOUT)

    try:
        asyncio.get_running_loop()
    except RuntimeError:
        pass
    else:
        with ThreadPoolExecutor(1) as pool:  # A thread can run only one event loop.
            return pool.submit(asyncio.run, fetch_version()).result()
    return asyncio.run(fetch_version())


def _get_id_options(graph: Graph) -> TableOptions:
    return TableOptions(
        id_matching="loose" if graph.has_loose_ids else None, id_format=graph.options.id_format
    )


def _load_selected_version(state_directory: Path | None) -> ModelVersion:
    selection = VersionGate(state_directory).load_selection() if state_directory else None
    if selection is None:
        raise ConfigurationError(
            "model_version may be None only with the state_directory of a client that has "
            "received a version."
        )
    if selection.problem:
        logger.warning("%s", selection.problem)
    return selection.model_version


def create_scorer(
    graph: Graph, model_version: ModelVersion | None, state_directory: Path | None
) -> tuple[AccountScorer, Permutation | None]:
    """Return the scorer of `graph`, with the bank's labels table, examples, repair and epoch.

    Sampling depends on the order of the rows. So if the stored graph has the rows of `graph`, the
    scorer uses that graph, as `predict` does, and the permutation between the two is returned.
    """
    model_version = model_version or _load_selected_version(state_directory)
    if state_directory is None:
        return AccountScorer(graph, model_version, None), None
    if not state_directory.is_dir():
        raise ConfigurationError(f"state_directory {state_directory} is not a directory.")
    examples = open_example_store(state_directory).load_examples()
    permutation, epoch = None, None
    if stored := ScoredGraphs.open_current(state_directory):
        # The store keeps only the features of the versions that can score the bank's accounts.
        has_features = {*model_version.policy.model.feature_names} <= {*stored.graph.feature_names}
        if graph.overlay is None:
            graph = graph.with_labels_table(stored.graph)
            permutation = find_permutation(stored.graph, graph) if has_features else None
            graph = stored.graph if permutation else project_repair(stored.graph, graph)
        epochs = EpochStore(state_directory)
        if has_features:
            epoch = epochs.get_epoch(stored.graph, stored.derived.examples, model_version)
        else:
            epoch = epochs.load_epoch(model_version)
    if epoch is None or not epoch.is_valid_for(graph):  # A caller's graph changes no stored epoch.
        correction = load_correction(model_version, state_directory)
        epoch = fit_epoch(graph, examples, model_version, correction=correction)
    return AccountScorer(graph, model_version, examples, state_directory, epoch), permutation


def score_accounts(
    graph: Graph,
    model_version: ModelVersion | None,
    state_directory: Path | str | None = None,
    account_ids: Iterable[str | int] | None = None,
) -> pl.DataFrame:
    """Return `account_id` and `score` for each of `account_ids`, by default for every account.

    `score` is the probability of any class but 0. With more than two classes, `predicted_label` is
    the most probable one. Given the bank's `state_directory`, it uses the labels table, the
    examples and the repair stored there, and keeps its temporary files there. A `model_version` of
    None is then the version that scores the bank's accounts: the pinned or the accepted one.
    """
    directory = None if state_directory is None else Path(state_directory)
    with translate_os_errors():
        scorer, permutation = create_scorer(graph, model_version, directory)
        account_ids = None if account_ids is None else [*account_ids]
        scores = compute_scores(scorer, directory, account_ids, options := _get_id_options(graph))
    if permutation:
        rows = None if account_ids is None else resolve_account_ids(graph, account_ids, options)
        scores = scores[permutation.reference_accounts] if rows is None else scores
        scores = scores.with_columns(account_id=graph.read_account_ids(rows))
    return scores.drop("model_version", "scored_at")


def explain_account(
    graph: Graph,
    model_version: ModelVersion | None,
    account_id: str | int,
    state_directory: Path | str | None = None,
    count: int = 5,
) -> Explanation:
    """Return the `count` transfers, counterparties and features that raise a score most.

    The score is that of `score_accounts` for `account_id`, with the same other arguments.
    """
    directory = None if state_directory is None else Path(state_directory)
    with translate_os_errors():
        scorer, permutation = create_scorer(graph, model_version, directory)
        original = (graph, permutation) if permutation else None
        return explain_score(scorer, account_id, count, _get_id_options(graph), original)


def compute_scores(
    scorer: AccountScorer,
    state_directory: Path | None,
    account_ids: Iterable[str | int] | None,
    options: TableOptions | None = None,
) -> pl.DataFrame:
    """Return the scores of `account_ids`. None selects all.

    A single pass over all accounts waits for a running repair. If it would displace the graph store
    from the page cache, and so stop a client's live scores, small batches take its place.
    """
    if account_ids is not None:
        return scorer.score_rows(resolve_account_ids(scorer.graph, account_ids, options))
    graph = scorer.graph
    if state_directory and not graph.has_spare_memory(_PASS_BYTES_PER_NODE * graph.node_count):
        logger.warning("Scoring in batches, which is slower, because a single pass lacks memory")
        frames, progress = [], ProgressLog("Scoring batches of accounts", graph.account_count)
        for start in range(0, graph.account_count, _BATCH_SIZE):
            rows = np.arange(start, min(start + _BATCH_SIZE, graph.account_count))
            frames.append(scorer.score_rows(rows))
            progress.add_items(len(rows))
        return pl.concat(frames)
    with lock_whole_graph_work(state_directory) if state_directory else nullcontext():
        return scorer.score_rows()


def check_output_path(path: Path) -> None:
    """Raise `ConfigurationError` unless `write_scores` can write `path`."""
    if path.suffix.lower() not in (".parquet", ".csv"):
        raise ConfigurationError(f"{path}: the output's name must end in .parquet or .csv.")
    if not path.parent.is_dir():
        raise ConfigurationError(f"{path}: directory {path.parent} does not exist. Create it.")


def write_scores(scores: pl.DataFrame, path: Path) -> None:
    """Replace `path`, a Parquet or CSV file, with `scores` atomically."""
    check_output_path(path)
    with (
        translate_write_errors(path, "the scores"),
        replace_atomically(path) as temporary_path,
        temporary_path.open("wb") as file,
    ):
        encode_scores(scores, path.suffix, file)


def encode_scores(scores: pl.DataFrame, suffix: str, file: IO[bytes]) -> None:
    """Write `scores` to `file`, in the format of the file name's `suffix`."""
    if suffix.lower() == ".csv":
        # A spreadsheet may split an unquoted id at these, and evaluate the rest as a formula.
        has_separator = scores["account_id"].cast(pl.String).str.contains("[;\t]").any()
        _escape_formulas(scores).write_csv(
            file, quote_style="non_numeric" if has_separator else None
        )
    else:
        scores.write_parquet(file)


def _escape_formulas(scores: pl.DataFrame) -> pl.DataFrame:
    """Prefix an apostrophe to each text value that a spreadsheet would evaluate as a formula."""
    text = pl.col(pl.String)
    is_formula = text.str.contains(_FORMULA_PREFIX) & ~text.str.contains(r"^-\d+$")
    return scores.with_columns(pl.when(is_formula).then("'" + text).otherwise(text).name.keep())
