# New members believed that a lost history had removed them

Found by the customer's list.

## How it showed
All members are put back while other nodes run on, and the store is then moved to those. It had no leader until they restarted.

## Cause
A member stands aside if it has heard of a membership without it, at a higher index than its own. That index was of the log that had been put back.

## Fix
A node remembers the view that it had when it became a member. Voters from before the member existed cannot have removed it, whatever their index.
This only lets it stand. Votes are given as before.

## Option not taken
The index could leap when all members are put back. But if former members were all put back, their view would then outrank that of the real store.

## What is left
Such nodes still name the lost history's voters in their views until they restart. Clients take those only as a hint of whom to ask.

## Test
`nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart`.
