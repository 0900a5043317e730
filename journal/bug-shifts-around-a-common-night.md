# Clock shifts are misjudged where the consortium's time stands (open)

Found in process by a model that ran the generated consortia of `tests/detection/test_export_schedules.py` on further seeds.
Each case is a strict xfail there. The cause is the same: the time is that of the median feed, so it stands while most banks deliver
nothing, and the hours that it loses look like a change of the remaining feeds' clocks.

## A lasting shift back ends in the evening

A clock that is 2 hours behind catches up once most banks have closed. Its incident closed in 5 to 9 of 50 consortia with nights, for each
set of export periods. A later correction by day is then a jump forward, which opens an incident without end.

| Of 50 consortia of 5-minute feeds | Unchanged | Held while the time stands | Held through the night too |
|---|---|---|---|
| The lasting shift is cleared | 8 | 8 | 0 |
| Corrected by day, and not one closed incident | 7 | 3 | 0 |
| Corrected at night, and still flagged | 3 | 3 | 50 |

Neither attempt was kept: the first does not fix it, and the second never clears a job that is repaired overnight. A correction at night only
changes the length of a night that the time does not measure. That also leaves 3 of 50 shifts forward flagged after such a correction.
Not tried: the bank could report how far its opening time is from its calendar. That is a new statistic, and would also show a shift that begins at night.

## A lag hides a shift forward

With hourly exports and nights, a feed can be up to 2 hours behind its offset in the morning. A shift of +2 hours is then missed, or ends early, and its
correction is a jump back that stays flagged: 4 of 100. Counting the lag that the jump removed as `absorbed_shift` left 2 of 100. It was not kept, since
it would also excuse a true shift back after a late feed has skipped its backlog; four scenarios of lost exports did not show that cost.

## A lost hourly export becomes a shift

If the bank is the median of four staggered hourly feeds, the time waits for its lost export. Its next one leads by the gap, which is a
`time_shift` without end: 2 of 100 consortia. No fix was attempted.
