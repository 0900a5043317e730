# Regressions of the first input fixes

- **Found by** a model reviewing the changes before their release.

| Symptom | Cause | Fix |
|---|---|---|
| A late file that filled a gap was a conflict | The lower numbers' arrival could equal that of the higher ones | A short fall needs a later arrival |
| Two label sources with different scales of `updated_at` were refused | The scale was the table's | It is each priority's |
| The placeholder 9999-09-09 was another calendar | Any implausible year was | Only those of real calendars are |
| `{"$oid": ...}` as `transfer_id` was refused | All roles refused objects | That role reads their text, and the other optional ones name their setting |
| An update without `label` withdrew labels | An omitted key was always null | It is missing in a labels file, and in updates whose other parts write `null` |

The tests are at the ends of `test_name_versions.py`, `test_version_columns.py`, `test_whole_table_checks.py` and `test_json_lines.py`.
