# Wrong values that one part or one row does not show

- **Found by** a model testing release 0.4.

| Symptom | Fix |
|---|---|
| The Thai year 2569 was accepted | A batch whose dates are mostly in the present years of another calendar is refused. The first attempt, a range of plausible years, also refused the placeholder 9999-09-09 |
| A date feature was Unix milliseconds in another part | Any large numbers conflict with dates. A table of such numbers alone is still read as numbers |
| 12,000 names in two parts were a category | Where features are inferred, all parts are counted. A model's own feature is still counted by batch |
| A column `*` or `^rate$` gave a traceback | It is refused by name |
| `#label` became a feature | A role matches with a leading `#` |
| Ids in full-width digits joined nothing | They count as another spelling. Folding them would have changed stored keys |

The tests are in `tests/tables/test_whole_table_checks.py`, and the last in `tests/test_api.py`.
