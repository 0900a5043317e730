"""The forgeries rewrite the head and its key too, so only the recomputation can reveal them."""

import hashlib
import math
from functools import partial

import msgspec
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.operator.run_layout import RunLayout
from fedspectra.operator.run_verification import verify_run
from fedspectra.protocol.errors import InputError, VerificationError
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.manifest import Manifest
from tests.support.simulation.results.runs import write_manifest
from tests.support.simulation.results.verification import (
    HEAD,
    forge_head,
)


def change_first_entry(manifest, **changes):
    first, *others = manifest.contributors
    return replace(manifest, contributors=(replace(first, **changes), *others))


def test_untouched_run_verifies(example_run):
    verifier = verify_run(example_run)
    assert (verifier.version_count, verifier.weight_count) == (HEAD + 1, 8 * HEAD)
    assert verify_run(example_run, first_version=2).head_digest == verifier.head_digest


def test_every_changed_or_missing_file_is_detected(example_run):
    patterns = ("initial/*", "manifests/*", "models/*", "states/*")
    paths = [path for pattern in patterns for path in example_run.glob(pattern)]
    assert len(paths) > 2 * HEAD + 2
    for path in paths:
        content = path.read_bytes()
        for changed in (content + b" ", content[:-9], None):
            path.write_bytes(changed) if changed else path.unlink()
            with pytest.raises(
                VerificationError, match=f"version {path.stem if len(path.stem) == 1 else ''}"
            ):
                verify_run(example_run)
        path.write_bytes(content)


def test_deleted_last_version_is_detected(example_run):
    for name in (f"manifests/{HEAD}.json", f"models/{HEAD}.safetensors", "decisions.parquet"):
        (example_run / name).unlink()
    with pytest.raises(VerificationError, match=f"version {HEAD}: .* is missing"):
        verify_run(example_run)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"weight": 0.5}, "bank-000 has weight 0.5"),
        ({"trust": 0.123}, "bank-000 has trust 0.123"),
        ({"clip_factor": 0.5}, "bank-000 has clip_factor"),
        ({"account_count": 900}, "does not list the other"),
        ({"update_id": "x"}, "bank-000 has update_id 'x'"),
        ({"base_version": 2, "update_id": "bank-000:2"}, "already counted"),
        ({"base_version": 9, "update_id": "bank-000:9"}, "after the parent"),
        ({"client_id": "bank-001", "update_id": "bank-001:3"}, "bank-001 contributes twice"),
    ],
)
def test_forged_entry_is_named(example_run, changes, message):
    forge_head(example_run, lambda manifest: change_first_entry(manifest, **changes))
    with pytest.raises(VerificationError, match=f"version {HEAD}: .*{message}"):
        verify_run(example_run)


def test_consistent_forgery_without_the_signing_key_is_detected(example_run):
    key_path = RunLayout(example_run).verification_key_path
    key = key_path.read_bytes()
    forge_head(example_run, lambda manifest: replace(manifest, committed_at=0.0))
    verify_run(example_run)
    key_path.write_bytes(key)
    with pytest.raises(VerificationError, match=f"version {HEAD}: the signature in"):
        verify_run(example_run)
    key_path.write_bytes(b"damaged")
    with pytest.raises(VerificationError, match="cannot read the key"):
        verify_run(example_run)


def test_run_has_no_version_after_the_signed_head(example_run):
    layout = RunLayout(example_run)
    content = layout.get_manifest_path(HEAD - 1).read_bytes()
    write_manifest(layout, msgspec.json.decode(content, type=Manifest))
    with pytest.raises(VerificationError, match=f"covers only the versions up to {HEAD - 1}"):
        verify_run(example_run)
    layout.decisions_path.unlink()
    with pytest.raises(VerificationError, match=f"covers only the versions up to {HEAD - 1}"):
        verify_run(example_run)


def test_hidden_flag_is_detected(example_run):
    def clear_flags(manifest):
        entries = tuple(replace(each, flagged=False) for each in manifest.contributors)
        return replace(manifest, contributors=entries)

    forge_head(example_run, clear_flags)
    with pytest.raises(VerificationError, match="has flagged False"):
        verify_run(example_run)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"enrolled_account_count": 10**6}, "the quorum needs 60%"),
        ({"contributors": ()}, "hold 0 of"),
        ({"origin": "rollback"}, "allows no contributors"),
        ({"round": 3}, "does not follow"),
    ],
)
def test_forged_manifest_is_named(example_run, changes, message):
    forge_head(example_run, lambda manifest: replace(manifest, **changes))
    with pytest.raises(VerificationError, match=message):
        verify_run(example_run)


def test_rounding_difference_of_another_cpu_is_accepted(example_run):
    def round_up(manifest):
        return change_first_entry(
            manifest, weight=math.nextafter(manifest.contributors[0].weight, 1)
        )

    forge_head(example_run, round_up)
    assert verify_run(example_run).version_count == HEAD + 1


def test_changed_decisions_table_is_detected(example_run):
    path = example_run / "decisions.parquet"
    pl.read_parquet(path).with_columns(flagged=False).write_parquet(path)
    with pytest.raises(VerificationError, match=r"decisions\.parquet differs"):
        verify_run(example_run)


def test_empty_directory_does_not_verify(tmp_path):
    with pytest.raises(InputError, match="no versions found"):
        verify_run(tmp_path)


def test_invented_rollback_version_is_detected(example_run):
    layout = RunLayout(example_run)
    path = layout.get_manifest_path(HEAD - 1)
    parent = msgspec.json.decode(path.read_bytes(), type=Manifest)
    write_manifest(layout, replace(parent, lineage=Lineage()))
    parent_digest = hashlib.sha256(path.read_bytes()).hexdigest()
    lineage = Lineage(rollback_version=1)
    forge_head(example_run, partial(replace, parent_digest=parent_digest, lineage=lineage))
    with pytest.raises(VerificationError, match="rollback_version is 1, expected the parent's 0"):
        verify_run(example_run)
