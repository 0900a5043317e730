# Limits at banks that have closed hours (open)

Found by a model testing opening hours, on the real system. Each is a strict xfail in `tests/signature/stream/test_nightly_pauses.py`. No fix was built.

| Find in `detector12/` | How it shows | Cause | What a fix needs |
|---|---|---|---|
| `faults_near_closing_time_missed` | Scaled amounts and swaps are missed for 90 minutes before closing and after opening | The usual count is limited by the lowest one within 90 minutes, which is 0, so each slot is a surge | A lowest count without the closed hours, which still takes an isolated nightly batch for a surge |
| `closed_hours_count_as_faulty_rows` | An hour's fault before a weekend leaves trust 0.36 where its rows imply 0.95 | The incident ends at the next clean slot, and the faulty share is one of time | A share of open hours, which the coordinators do not know |
