# One client delayed all expiry

Found by the customer's list: `one_client_delays_dead_leases`.

## How it showed
A reader of the namespace kept opening connections beyond its share. Another team's dead lease of 10 s lasted 43 s.

## Cause
A connection that is turned away unheard may be a live session's, so every timeout on the shard was slowed. But only that client's own connections went unheard.

## Fix
From format 5 on, renewals and backlogs name their client, by a hash. A client's backlog slows only its own watches, and those of its database that nobody has renewed under the present expiry leader.
All are slowed if more than eight clients have backlogs, or if a port's callers have waited to be accepted for 50 ms without a break. Before, one turn of 16 had to take that long.

## Options not taken
- *Do not count connections that stayed silent.* A client that knocks faster is never silent for long.
- *Slow only the same database.* Other teams' ZooKeeper locks would still be held.
- *Put a session's client in the log.* That would cover a client that died under an earlier leader, but changes a command and a row.

## Cost
Each ZooKeeper renewal hashes its client's name, and takes about 6 more bytes in a report. While a client has a backlog, the expiry leader visits every watch five times a second.
A client that floods a port so that others wait to be accepted still slows all, fourfold at most.

## Tests
The script, and `one_clients_backlog_slows_only_the_watches_that_may_be_its_own_and_many_slow_all`.
