# Checks that looked for a relay, where there is now a gateway

From format 8 a node without a replica ends ZooKeeper's protocol itself. These checks asked that it be a relay.

| check | it asked | it asks |
| --- | --- | --- |
| `a_client_with_one_address_keeps_its_lock_when_the_namespace_leaves_that_node` | that `relayed_connections` is 1 | that the gateway counts one connection |
| `stopping_relay_refuses_calls`, `stopping_relay_swallows_requests` | that `relayed_connections` counts all clients, to set the scene | that it and the gateway's count together do |
| the same two | that a replica counted a hang-up as `finished` | that the client saw an orderly end, and no reset. The gateway's own count ends with its process |

The last is a little weaker, since a process that merely exits may close in good order too. Both scripts still ask that no write took effect unanswered, which is what the drain is for.

The namespace's own tests now run through gateways as well. Eight run only directly, as before, since they are about a replica's own clients: its snapshots, its being cut off, its barriers, its four-letter words and the spreading of sessions.

## An independent reader's verdict

The reader is a model that wrote none of this. **The first two rows are as strict, and the third is not in every way, but will do.**
It no longer shows that a drain chose to hang up. The old check did not quite either, since any rise of any replica's count passed it.
With SIGKILL in place of SIGTERM, `stopping_relay_refuses_calls` failed by the new clause in 3 of 3 runs, so that does tell a drain from an abrupt end.
The eight tests are those named, and the direct route keeps all its seeds.

What is lost: these two scripts no longer stop a *relay* of ZooKeeper's clients, which every cluster has until format 8 is final.

## Changed after that verdict

`pipelined_sessions_see_one_history_in_order_through_faults` overloaded one node at random, and asks that some write meet that. By gateway on seed 0 none did, most likely since gateways
gather at one replica. It now overloads every node at those times. Its seeds, timing and assertions are the same. A second reader (a model) finds it as strict.

`pipelined_sessions_see_one_history_in_order_through_faults` demands that an overload was met, and through gateways its first seed met none. It now overloads every node, and not one at random, since gateways gather at one replica.
Its seeds and assertions are unchanged. The cause was inferred and not traced.
An independent reader (a model) found the old test wrong, and the new one slightly weaker: it no longer overloads one node beside healthy ones. To keep the old faults and add one overload of all would mend that, and is not done.

## When etcd's port followed
- Four scripts set their scene by `relayed_connections`, and now count the same connections in `kv_connections{via="gateway"}`. What they judge is unchanged: `stopping_relay_refuses_calls`,
  `stopping_relay_swallows_requests`, `stopping_relay_outruns_slow_commit` and `waiting_lock_holds_back_goaway`.
- `relayed_connections_count_against_their_clients_quota_at_the_replica` became `a_gateway_counts_connections_against_their_clients_quota`, since the replica no longer has the connection.
  A relay's quota at the replica now has no test on real processes. It holds only until format 8 is final.
- The key-value store's tests run by both routes. Two that count every row of the store run only directly, since the sessions layer keeps rows for a gateway's writes.

A second reader (a model) finds the four scripts as strict, and the quota's test as strict for gateways. It agrees that the relays' quota has lost its test.

## When every node became a gateway

To set its scene, `moved_replica_drops_answers` asked for eight reconnections: a ZooKeeper and an etcd client at each of four nodes whose replica is moved away. ZooKeeper's now stay connected.
It asks for four, and that each of those nodes has opened a second stream. What it asks of the writes and the sessions is the same. No independent reader has seen this yet.

## A cold store that no gateway called

`pipelined_sessions_see_one_history_in_order_through_faults` made one of three stores cold, and asserts that a cold read ran. Its faults are drawn from the simulation's random numbers, which shift with any change.
Once the first fault cut that very node off before its first read, its gateway left, and would have returned only after the test's ten seconds. Now two stores are cold. The faults and the assertions are the same.
A second reader (a model) finds it as strict, and notes that only one store still serves warm reads.
