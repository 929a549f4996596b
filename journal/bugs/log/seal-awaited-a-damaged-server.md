# A seal waited for a server that was up, and had damaged records

Found by its author, in [about one simulation in 700](../../runs/seeds-at-19faeba8.md).

## How it showed
Bits flip in one server's log, and every machine loses power. With all five up, the seal names that server as awaited, for ever.

## Cause
It alone reported a record, and could not supply it, so it counted as silent. Four suspects and a silent server settle nothing.

## Fix
Once nobody else is left to answer, the seal asks that server for the record. If it answers that it cannot read it, and has not freed it, it counts as lost.
That is no new quorum: it would count the same if its disk were empty. Its records below the damage are kept. A server that does not answer stays silent, since two others may have gone back.

## Cost
If that record was committed, and both of its other disks went back unseen, it is now given up with no operator's word. That takes three bad disks of five, and an empty disk does the same.
With a second disk damaged or lost, the seal waits for `resume`, as it does for two empty disks.

## Tests
The model's `damaged_records` passes, and breaks if the damaged server counts as sure. `a_seal_ends_though_one_server_has_damaged_records` stages the scene,
and `a_server_that_dies_during_a_seal_is_not_taken_for_damaged` its limit. The seed that failed before is `a_relayed_log_goes_on_after_damage_and_a_loss_of_power`.
