# A stopping node went by sleeps, and dropped the answers to what it had forwarded

**Found by** the customer's list.

## How it showed
Writes took effect, and their clients got a broken connection. With 0.8.0, six stops lost the answers to 23 forwarded writes and 37 transactions, and eight stops of an etcd gateway lost 36.
A rolling restart of six nodes lost about 200, of every kind: pipelines, unary calls, HTTP, etcd's keys and a bare log's entries.

## Cause
`Node::leave` waited for a list of things, and slept for 150 and 100 ms between them. Only a replica's inbox ever closed. Whatever did not pass that was taken up to the last instant:
calls that the node forwards, a gateway's calls on a new connection, and entries of bare logs. The tables' and the HTTP port never heard of the stop.

## Fix
The node has one gate, `Shutdown`. Closing it asks every connection of every port to drain, and the node then waits until nobody holds a guard, or for 4.5 s.

- A **connection** holds one guard for all its calls. A gRPC one ends when the client has answered a ping that follows its last answer, or has closed its side. One that comes later is closed before it is greeted.
- A **pipeline** refuses new calls, and ends when the rest are answered. A stream of **appends** stops reading, answers what it has, and says in its trailers that it took no others.
- A **batch of forwarded writes** holds a guard, or is refused whole, so that its sender tries the next replica. Finish and Resolve pass. A committed or aborted **transaction** holds one until its parts have heard.
- Last, a request goes down each lane that has carried replies to a peer. Any answer proves that those were read, and 0.8.0 answers that it has no handler.
- Watches and other endless streams are not waited for. Gateways' streams, and so their renewals, do not pass the gate: a replica waits for them to go.

## What was weighed
- *A guard for each call, in `Served::admit`*, was the first plan. It needs a counter that all threads write, and it ends too soon: the answer is still in a queue or a socket.
  A connection knows when its client has read. It also covers bare logs, which never pass `Served`.
- *Refusing at once* breaks `stopping_relay_refuses_calls`: etcd's clients do not repeat a refused write. So the calls that cross GOAWAY still run.
- *Greeting a late connection and refusing its calls* would have a client that balances over nodes keep sending it some.
- A `watch` channel takes a lock at each poll, which all of a node's connections would share. `UntilAsked` registers once, and then reads two flags.

## Cost
A gRPC call clones one more `Arc` of its own connection's. A forwarded batch and a committed transaction each take one lock. None of that was timed.
A stop with the referee's load took 0.11 to 0.84 s on a crowded machine. A client that reads nothing makes it 0.8 s, and an operator's command that is under way holds it up until the deadline.

## What is left
- A ZooKeeper request that crosses the hang-up gets a lost connection, and has no effect. The protocol has no other way to send a client on. So does a call that crosses the end of a pipeline, which clients repeat.
- A gateway whose shard has no other replica cannot go, and nothing says when it has read its last answers. The node gives it a second.
- A replica that is moved away still sleeps in `until_clients_have_left`.

## Tests
`stopping_node_drops_forwarded_answers`, `etcd_stopping_gateway_drops_answers` and `rolling_restart_answers_every_write`. Each fails with 0.8.0.
