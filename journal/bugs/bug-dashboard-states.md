# The dashboard hid suspensions and stopped banks

Found by a model using release 0.4 in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A suspended, flagged bank showed only its flag | A bank had one state | The suspension is a second badge, as "not reported" was |
| "110.3% of the accounts", and "0 of 6 banks" where `status` said 4 | Suspended banks were in one operand only | Both operands cover the same banks |
| A stopped bank was healthy for 16 versions | Only `staleness_limit` ended that state | It is `absent` once a round has not counted it |
| Filters failed on a space, an id or a date, and links reset them | Three cells were searched, and the links did not have the filter | Every text column is searched, and the range's links and form keep the view |
| No onset on the incident's card; a 404 without the last slash; labels of 4 px and a widened page at 390 px | Omissions | A line, a redirect, and three style rules |

**Test.** `tests/coordinator/dashboard/test_browser.py`
