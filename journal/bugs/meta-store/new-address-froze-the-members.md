# One member's new address froze the membership, and status said healthy

## How it showed
A member got a new address by `node join --replace`. From then on no member was drained, replaced or taken back after a reboot. Status found nothing wrong.

## Cause
The next roster had the new address, and the leader gave that to the member's known ID too. openraft's `append_membership` refuses to change the address of an ID that it knows.
The leader dropped the error and tried again for ever. Status counted a member as working if its node answered, whether or not it voted.

## Fix
- A known ID keeps its address in every change of members. Addresses are corrected afterwards, in the roster and by `SetNodes`. openraft warns that this can split a group if an address
  is another member's. Here it cannot, since each request names the member that it is for.
- Each step of a change now returns what it awaits. A change that has lasted 5 s is logged. Status asks each member for that, and whether it has been behind for as long. `stratum_meta_stalled` has the same.

## Options not taken
- *Keep the old address for good.* That ends the freeze in one line. But members that had all moved, and then all restarted, knew only each other's old addresses.
- *Compare each member's present ID with the voters, at the node that is asked.* It needs no new request. But its view lags, so it would warn after every reboot, and it cannot say why.

## Other dropped errors
These retried in silence, and now log why: saving the map, saving the `history` file, a refounding, deleting a dropped shard's store, finishing a table's drop or change,
compacting kv's history, and accepting HTTP clients. Proposals of ticks, leases and jobs still say nothing: they fail only while the shard is down, which status shows.

## Tests
`log/meta/tests/meta/addresses.rs`, and `a_meta_store_that_cannot_change_its_members_is_not_sound`.
