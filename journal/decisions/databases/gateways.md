# Gateways for ZooKeeper's clients

## The problem
A session lived on one replica, directly or through a relay that copied its bytes. So a replica's failure cut off its sessions, and each came back
through the log. With two of five frozen at 100,000 calls a second, 146,000 calls failed. On 400 servers, three surviving replicas did not have the files for 60,000
sessions, and at 225,000 calls a second each replica's machine was full of packets. A relay does not help: it takes a socket at the replica for each client.

## Where the connection's logic runs
The frontend had 4,000 lines of rules: parked reads, restored watches, sessions that end in steps, large listings. Only the last option was built.

| option | why not |
| --- | --- |
| Many virtual sockets on one stream, with today's connection at the replica for each | The replica keeps a task, a mailbox and the watches of every session. A move is then work for each session, and a change wakes each watcher's task at the replica. |
| A gateway that has all the rules, and a replica that answers plain questions | Every rule would be written again, and twice while relays and direct clients stay. Parked reads need a session's order at the replica in any case. |
| Every gateway gets every event | No subscriptions to keep, but the bytes grow with writes times gateways. |
| **The gateway has the connection and its watches. The replica has a connection only while calls are under way** | chosen |

`Connection` became generic over its backend, so pings, logins, congestion and the order of notices are the same code at both. The replica's short-lived
connection, the *delegate*, is the direct one on a socket in memory. Small reads skip it. In a profile at 50,000 calls a second, a tenth of them writes, the replica's
end of the streams took 2.7 µs a call, making the delegates included. A gateway took 20 µs, most of it the client's two system calls and two wake-ups.

The namespace's tests now run by both routes. At the first run 115 of 127 passed through a gateway. Ten of the rest test the direct route itself, or looked at the
wrong node. Two found one real gap: a gateway holds notices while calls are under way, and so held them behind a write that waited for disk room. The delegate now releases them.

## A change of replica
[The model](../../../testing/models/src/gateway.rs) has 160,000 states, and six weakenings that each break a promise.

- **Watches are replayed, and not compared.** The plan was to set each path's watch again, as after a reconnect. But these clients are told of no disconnection,
  and comparing loses a node that came and went, and all but the last change under a lasting watch. So each replica keeps 16 MB of notices. If that is too short, clients are hung up on.
- **Writes are sent again.** The plan was to hang up on each client with a write under way. It takes a quarter of a second to give up a frozen replica, which at 10,000 writes a second
  is 2,500 writes (arithmetic). The sessions layer takes each number once, so a repeat is safe, and only a write that was applied and not answered is lost. With two replicas frozen at 20,000 calls a second from 30,000 sessions, 13 calls failed.
- **A repeat must not show itself.** A read that is sent again could see the session's later write, which the old replica applied. So no reply is passed on until the repeated writes have theirs.
- **A repeat must keep its number.** A garbled write takes none, so the gateway decodes each write too. Otherwise one write could be tried under two numbers, and both apply.
- **A close ends that.** The log forgets an ended session's numbers, and would call an applied write's repeat expired. Found by reading, and not by the model.
- **The gateway reads `held_since`, and not the replica.** Otherwise a replica that woke with an old hello in its stream would take the session from wherever its client had gone.
- The model's first promise for watches asked only that *some* event had come, and two weakenings passed it. It now names the event.

## Renewals
- **A pong waits for the replica.** Otherwise the expiry leader would have to learn of each gateway's death. It costs a ping one more wake-up.
- **A busy session is renewed ten times in a timeout**, and its timeout in the log is a tenth longer. Each renewal took 0.44 µs of the expiry leader's control task. At 225,000 calls a second
  from 60,000 sessions that would hold it for about 14 ms in every 200, and now for 4 (both extrapolated).

## What a tester found
- **One multi ran replica after replica out of memory.** Each notice had its own copy of every restricted ancestor's ACL. A batch now has each once, and `zk_long_acl_swells_gateways_notices` takes 0.1 GB, where it took over 1.
- **A stopping node refused writes before its gateways had parted**, in 4 stops of 10. It now waits up to 0.7 s for their streams to end: none in 10.
- **Gateways with 200,000 watches each gave up one replica after another**, since each was silent while it took in their openings. They now wait longer for a large one, and the stall fell from 3.5 s or more to 1.3.
  Sessions of 4 s were still disconnected, until [topics went in slices](../speed/connections-in-batches.md#many-watches).
- Seen once each, and [since mended](../../bugs/databases/notices-judged-by-later-watches.md): a change of replica dropped a client whose watch had been answered, and that had only plain reads left. And a watch that was added just after a change let through one older deletion, which its ancestors' ACLs had hidden until then.

kazoo's suite passes through a gateway. With 11 kills and pauses of its replica, one of the 297 tests lost its connection. With 15 kills of the gateway, its only address, four failed, as tests that expect no disconnection must.

## What is not done
- A client of a node with a replica was still served directly. [That has changed](../speed/connections-in-batches.md).
- A gateway's connection is still a task of its own. Equal reads in one batch are not merged. A replica charges nobody for a gateway's subscriptions.
- Gateways stayed with a slow replica. [That has changed](gateways-leave-a-slow-replica.md).
- The rates at which a replica takes and sheds gateways are reasoned from the profile, and not tuned.
