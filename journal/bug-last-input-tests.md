# Six misread or refused inputs

`bank10/` bugs, found by a model testing input files.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| `hudi_partition_read_twice` | Superseded files of the partition `DE/` were read | Only `NAME=VALUE` led to the table's root | Hudi's `.hoodie_partition_metadata` is refused |
| `decimal_ids_miss_padded_accounts` | `166.00` silently missed `0000000166` | The spelling check tried 16600 | It also tries the integer |
| `stripped_label_ids_escape_sample` | 13% of misspelled labels passed in some row orders | The sample had 128 rows | Any hit in it leads to a sample of 8,192, for endpoints too |
| `unpadded_account_updates_become_accounts` | Updates without leading zeros added accounts | Accounts were not checked | With `account_updates`, each later part is |
| `untimed_cash_row_refused_as_total` | One of 2,000 rows of `VAULT` lacked a time, and was a total | One such row was enough | Half of the name's rows in the batch must be sums or lack a time |
| `daily_parts_of_day_numbers_refused` | Day numbers were refused in daily parts | Only one batch's values were compared | Those of the other parts are too |

- **Cost.** A part with any misspelled id takes longer to check. In a part of over 8,192 rows, a share within a point of 10% can still go
  either way. Updates of `7` beside an account `007` need `id_matching`.
- **Test.** `tests/graph/test_misspelled_ids.py`, `tests/tables/test_hudi_partitions.py` and `tests/tables/test_inputs_of_release_0_2.py`.
