# B7: a bare log's bounds were stale

## How it showed
`bare_log_stale_bounds`, and now and then the promises' `bare_logs`. After a trim was acknowledged, another node gave the old `first_kept`.

## Cause
The tail came from a barrier, but `first_kept` from whichever chain the node had last heard of. A trim changes only the chain, so no
barrier shows it.

## Fix
`VirtualLog::bounds` takes a barrier and then reads the chain from the MetaStore. If the trim point has moved meanwhile it starts
again, so both numbers were true at one moment. All who wait share one read, so clients cannot flood the MetaStore. `GetBounds` and the
answer to `Trim` use it.

## Tests
`bounds_show_a_trim_that_another_node_has_just_made_or_are_refused`, seen to fail with the MetaStore's read taken out. It
failed for answering while the MetaStore was down; its MetaStore tells of trims at once, so the stale answer itself is left to the script.

## Cost
`GetBounds` takes one read of the MetaStore longer, and is refused while that has no leader. Appends and follows are as they were.

## Attacked
By a reviewer who had no hand in the fix.

- **Broken, and mended: `stratum log follow` failed while the MetaStore was down,** since it begins with `GetBounds`. That call has a new field,
  `allow_stale_first_kept`, which the command sets. The node then gives the MetaStore a second, and goes on with what it knows. e51ed8b ignores
  the field, and always does so. `a_log_is_followed_while_the_meta_store_is_down` was seen to fail before.
- Only read: a caller joins only a read that has yet to begin, so its answer is never older than its call. Trims that follow each other faster
  than a barrier and a read could keep `GetBounds` starting over until it is refused, after 3 s. That was not tried.

## Bounds while the MetaStore is down
That is still refused. Two fixes were weighed, and neither was built.
- If each trim sealed the open segment, a barrier would vouch for the trim point. But a trim that met the MetaStore's outage would leave the log sealed, and stop its appends.
- A trim could be stored by a majority of the open segment's servers before it takes effect, and each seal would have to carry it over. That is a new rule of quorums, which outside engines could not follow.
