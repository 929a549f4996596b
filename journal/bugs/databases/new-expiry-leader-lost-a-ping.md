# A new expiry leader did not know whose pings a server could lose

This closes what [the fix of answered pings](../replica/answered-ping-was-not-counted.md) left open.

## How it showed
The sequencer's node restarted. A follower then answered one ping, and was paused. Its sessions of 12 s had expired 10.5 s after that ping.

## Cause
The leader renews a failed replica's sessions, but learned where each was only from its next ping. It also forgot that after one such renewal. So a replica that stalled, answered a ping and failed again lost that ping too.

## Fix
Each replica remembers the last renewal of each of its own clients. It reports them all, with their true ages, until a new term's leader has answered. The message is the usual one, so 97c10ed1 understands it.
The latest renewal decides where a client is, since a replica that it has left reports an older one. A second failure renews again if the client was heard within its timeout.
So a dead client still ends within two timeouts, however often its server fails.

## Options not taken
- *Renew every watch of unknown place when any replica fails.* An etcd lease that is never renewed has no place, and would outlive its TTL at each failure.
- *Put each session's place in the log.* It would need a new format, and an entry for each move of a relayed client.

## Cost
One larger report from each replica in each term, of about 25 bytes a session, and some 60 bytes more of memory for each watch.

## Tests
`the_first_renewal_under_a_new_expiry_leader_counts_though_its_node_fails`, and `a_renewal_counts_though_its_node_fails_for_a_second_time_since_the_last`.
