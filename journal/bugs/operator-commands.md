# Six faults of the operator's commands and of error replies

Found by models testing release 0.4.

| Symptom | Cause | Fix | Test in `tests/` |
|---|---|---|---|
| `verify` and `backup` failed on a steady, slow transfer | The timeout covered the whole reply | Progress beyond any earlier attempt restarts it | `transport/test_pool.py` |
| `enroll-all` exceeded the body limit | Batches were split by count | Also by size | `operator/test_bulk_administration.py` |
| Repeating `enroll-all --suspended` suspended running banks | It applied to every row | Only to new and readmitted banks. A review found that the first version also changed `enroll` | The same |
| Oversized headers and deep JSON got aiohttp's plain replies | Its own handler answered | The protocol's JSON and headers | `coordinator/http/test_server.py` |
| `rollback` reported a change that `set-policy` had withdrawn | Any end of the proposal counted | It compares the model, and `audit` names the withdrawal | `coordinator/test_model_change.py` |
| A pod ignored a replaced key | The Secret was copied once | Files that have changed in the Secret are copied at each start | `cli/test_helm_charts.py` |

A replica that lagged by a model change also refused a valid update as too large, and lacked the new policy's blob. It now catches up before either refusal.
