# Bugs: overload and memory budgets

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [C1: retries of a large answer took gigabytes](c1-retries-of-large-answers.md)
- [C4: one client took every connection, and strangers the last files](c4-connections.md)
- [C4: HTTP/2's buffers were in no budget](c4-uncharged-frames.md)
- [C6: a reader that waited made a node keep all that was written](c6-held-views.md)
- [D1: a short cut of the clients outlasted its cause](d1-collapse-after-a-cut.md)
- [D2: a returning replica stayed behind for as long as a flood lasted](d2-catch-up-at-saturation.md)
- [Entries of append streams that had gone were in no budget](abandoned-appends-uncharged.md)
- [One client's long writes on many shards starved another's large Txn](costly-turns-starved-others.md)
- [A client escaped the rest after its long writes by connecting anew](costly-rest-escaped.md)
- [A client that was evicted again and again filled a node](evicted-calls-piled-up.md)
- [A few slow peers passed for an overload](few-slow-peers-pass-for-an-overload.md)
- [A flood to hundreds of bare logs held everyone up](floods-to-many-logs.md)
- [One malformed frame switched off the charging of a connection](frames-hid-streams.md)
- [Idle connections kept gigabytes](idle-connections-kept-memory.md)
- [One client's longest writes, on many shards, ended a node](long-writes-on-many-shards.md)
- [One service's flood stopped all that share its name or address](overdrawn-client-starved.md)
- [A flood stopped its client's connections that had a few calls open](overdrawn-clients-busy-connections.md)
- [One writer of small rows stopped its shard for seconds](small-rows-outran-the-drain.md)
- [A stream that went unread after a small answer was never ended](unread-after-a-small-answer.md)
- [An append stream that nobody read held the node's window](unread-stream-held-the-window.md)
- [One writer of a table with many shards filled a node's memory](write-buffers-grew-with-shards.md)
- [`h2`'s limits closed ordinary clients' connections, and renewed leases expired](h2-closed-ordinary-connections.md)
- [Two dead nodes of five expired 6,000 live sessions](fixed-cap-of-connections.md)
- [Dropping a table, or waiting to build an index, filled the disks](jobs-filled-the-disks.md)
- [Deletes filled the disks, by way of a table's feed](feed-of-deletes-filled-the-disks.md)
- [A replica that had caught up in rounds stayed 590 ms behind](last-round-waited-for-a-barrier.md)
- [A server that was short of files or memory let sessions expire](full-server-did-not-hear-hellos.md)
- [A storm of reconnects through relays never ended](relayed-storm-never-ended.md)
- [One client shut all others out of the nodes that relay](tunnels-had-no-ration.md)
- [Lists through etcd's JSON gateway outgrew a client's budget](json-lists-outgrew-the-budget.md)
- [A flood of large rows outlasts its cause](large-rows-outlast-their-flood.md)
- [One client delayed all expiry](one-client-delayed-all-expiry.md)
- [On a saturated shard, snapshots might never close the gap](snapshots-never-closed-the-gap.md)
- [Floods on one port delay reads on another](floods-across-ports.md)
- [Cold reads take a node past its stated memory](cold-reads-outgrow-memory.md)
- [A returning node made itself and the others take gigabytes](returning-nodes-swelled.md)
- [On a host that withholds CPU, reads were slower than 0.7.0's](loops-blind-to-withheld-cpu.md)
