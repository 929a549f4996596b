# D9: a bare log's clients stayed on a node that was cut off

## How it showed
`bare_log_client_stays_on_cut_off_node`. A writer hung, a follower missed entries in silence, and a new writer tried no other node.

## Cause
The node knew that it could not reach the log, but still answered pings and kept its streams open. Clients move on only when a call fails.

## Fix
- A stream ends with `UNAVAILABLE` once the log has been out of reach at three checks, a second apart. An append stream first gives every outcome
  that is owed, with "unknown" for entries still under way. A follower is let go only when it has had nothing to read for that long.
- An append stream whose first message has no entries, as our client's has not, is refused at once during an outage. So the client tries the next
  node with nothing in doubt.

## Tests
`a_node_that_stays_cut_off_lets_its_clients_go`, seen to fail on the program from before the fix. The script passes.

## Cost
In an outage of over 2 s, entries under way are told "unknown", where they used to wait for its end. If no node serves the log, a new writer is
refused only after its patience (10 s), and not at once. A follower that is not ours must call again.
