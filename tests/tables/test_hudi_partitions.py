"""Hudi's default partition directories are not named NAME=VALUE."""

import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.tables import list_parts


@pytest.mark.parametrize("suffix", ["", ".parquet"])
@pytest.mark.parametrize("partition", ["DE", "2027/01/08"])
def test_partition_of_a_hudi_table_is_refused(tmp_path, partition, suffix):
    (directory := tmp_path / partition).mkdir(parents=True)
    (directory / f".hoodie_partition_metadata{suffix}").touch()
    (directory / "1.parquet").touch()
    with pytest.raises(InputError, match="Hudi"):
        list_parts(tmp_path / partition.partition("/")[0])
