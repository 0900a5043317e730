# Faulty feature columns

## Problem

Only a column that became constant was flagged. Nulls, swaps, other units and wrong joins changed the scores unnoticed.

## Design

The bank tests its own table, and publishes one bit. Statistics per column at the coordinators would grow with the features and disclose their values.

| Question | Choice | Why not the simpler one |
|---|---|---|
| Does a column keep its order of accounts? | A count sketch of the ranks, hashed by account | A sample of rows stores ids, which an erasure would have to find |
| Swap | Only a permutation of columns | Each month, a lagged column takes the values of its neighbour |
| Wrong join | The distributions stay, and the order is lost in every column, or in half of the stable ones | Daily columns lose their order every day, and a new release of a risk score does so alone |
| Units | A factor of 5, or 50 if the order changed too | Totals reset each month, and weekends have a third of the activity |
| Reference | The last healthy table | With the previous table, the fault would end after one table and its fix would be the next |

[Windows](../docs/windows.md#feature-columns) has the results. The daily generator was written beside the tests, so its seeds are unused but its
kinds of columns are not.

## Open

- A wrong join of some columns is found only after tables that showed those columns to be stable.
- A fault of the first table, or one that reaches a few accounts at a time, moves the reference with it.
- No alarm in 2,380 bank-days bounds the rate at 0.5 per 400 bank-days (95%), which is half of the budget of all tests.
