# Changing the model of a running consortium

## Problem

Adding a feature needed a new consortium, and a client deleted all stored examples when it saw another model.

## Examples

| Option | Why not |
|---|---|
| Convert the store at the change | A removed feature, a class or a hop would be gone after a rollback |
| Fill an added feature from the present accounts table | It shows values from after the example's cutoff, possibly after the label |
| **Keep each segment under its model, and convert a batch when it is read** | |

Controls are drawn per capture, so the empty cells of old captures do not predict fraud. A test of the conversion against freshly built
inputs is exact up to the 8-bit rounding of the sketches. Above 32 features a sketch column is shared. The least-squares map then changes
the first layer's outputs by under 10% with random weights. The label log had a second loss: a lower `class_count` retracted the other labels.

## The switch

| Option | Why not |
|---|---|
| The command waits for the banks, then sends the converted model | 400 banks need days to add a column. And the coordinators cannot import the network's code |
| A proposal under its own etcd key, with readiness through an endpoint | It needs its own backup, restore, garbage collection of its blob and replication of reports |
| **The proposal is part of the policy, and readiness a field of the update** | |

The proposing manifest has a recipe: new tensors, copied tensors, and the axes that have one weight per input. `set-policy` finds those axes
by constructing the network for two other feature counts, so it works for custom networks. The decision to switch is a function of one
round's contributors, which `verify` checks.

A first design derived "no update is accepted now" from the parent's manifest. A replica that has lost that manifest would have
disagreed, so the flag is in the head, which every record's transaction compares.

A rollback to another model cannot treat the open round's accepted updates as zero without breaking "counts in exactly one round". It waits for
that round. If the new model stalls it, the operator suspends the failing banks.

With the switch allowed beside accepted updates, as a seeded bug, the fault test fails in the checker's recomputation of the model.

## Found by reading

- Four window statistics and three of the accounts depend on the set of features, and one more binary feature is an incident. Dropping those
  baselines at a change would close open incidents, so they move by the observed change.
- A suspended bank on 0.3 still downloads versions, and would have deleted its examples.
- An update of the old shape was `invalid`, which ends a client, or `too_large` after a change to a smaller network.
- A restore applied a later `set-policy` to the restored parameters, whatever their model.

## Open

Another set of features makes a bank read all of its files again, and a removal does so twice. The accounts table alone would do.
