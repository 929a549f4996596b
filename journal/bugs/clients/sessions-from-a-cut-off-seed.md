# Python and Rust clients opened every session at a node that was cut off

Found by an independent tester (a model): `python_opens_sessions_at_cut_off_node`.

## How it showed
A client whose only given node was cut off could not write to a table that had been made again, though it reached all the replicas.

## Cause
As [in Go](go-sessions-from-a-cut-off-node.md). We had guessed that a random choice gets past such a node. But the choice is among the given nodes, and one that answers is never replaced.

## Fix
As in Go: the next session is first asked of the node that refused the last.

## Cost
None.

## Tests
The script, and `opens_the_next_session_where_the_last_was_refused` for all three clients.
