# A fork replaced a child's last store, because that would not open

Found by an independent tester (a model), by reading. It was shown in simulation.

## How it showed
One disk of five was left. Its store of a split's child would not open, and its store of the parent had yet to play the fork.
The fork replaced the child's store, and with it the writes since the split.

## Cause
A store that will not open [asks for a replacement](../replica/store-given-up-on-a-guess.md), and a fork took that for having no state.

## Fix
No fork replaces a store that cannot be used while the child's log is down or being recovered. The parent's replica waits. `recover` names the store, to be mended or moved away.

## A wrong guess
We first took the lead for a *parent's* store with a lost child's rows, and had the plan refuse that. Three scenes lost nothing without that fix, so it was dropped:
a halted replica's store can be read, one that will not open is already refused, and a damaged one is tried again.

## Cost
That replica of the parent lags while the child is down.

## Test
`recover_forks_over_no_store_that_will_not_open`.
