# Limits that sites raise, and other things that real programs need

*2027-01-10.* Eleven small programs failed against 97c10ed1. Each stood for a kind, and this says what was chosen for nine of them.

## Settings
ZooKeeper's and etcd's limits were constants at those servers' defaults. A session that asked for 90 s got 40, and an import took a 2 MB node that its owner could never write again.

| option | why it lost, or what it costs |
| --- | --- |
| A reason in the manual, and no setting | HBase and Pulsar need more than the defaults as they ship. |
| Any size, as in the originals | An entry of the log has 8 MiB at most, and an import's record 4. Pulsar's 10 MB would need writes in parts. |
| Keep the limits in the map | All nodes would agree. But a limit is checked before the log, so a node that differs only refuses more or less. |
| **Settings under `[tuning]`, up to 4 MiB** | A write of 4 MiB less 100 bytes, and a transaction of 2,000 puts, pass at a replica and at a node with none. |

The importer asks a node for its limit, and compares a record's key and value with it. Comparing the record's whole size would refuse a node that fits the default, for its ACL and `Stat`.

## Containers
Curator's `LeaderLatch` before 5.8 never stands again if its election's container is swept while it is cut off. With a grace of 5 to 15 s, none of 12 candidates led again after an outage of 21 s.
A grace from 5 to 60 s would be ZooKeeper's own lottery. From 45 to 60 s stays within ZooKeeper's bound, and loses only after longer outages. It is applied state, so it is a feature of format 8.

## The version of etcd
kubeadm needs 3.5.24. Of etcd's changelog from 3.5.14 to 3.5.26, a client can see four changes: a deletion at the compacted revision, a watch from a future revision, a watch from -1, and the renewal of a revoked lease.
All four held already, and `etcd_version_is_too_old` tries them. 3.6 was not claimed, since its `Status` and downgrade calls differ.

## ALPN
The server chose HTTP/1.1 whenever it was offered. Making the HTTP port speak both would leave one rule for all ports. But curl would then move to HTTP/2 there, where a head has 16 KiB,
and URLs with long keys would break. So that port prefers HTTP/1.1, and the others HTTP/2.

## Vanished callers
A timer for each idle HTTP connection would close those of live clients too, and miss a quiet watch. TCP's keep-alive covers every port with no code of ours, and costs an idle connection one packet a minute.

## Pings out of order
ZooKeeper answers a ping after the writes before it. Here a write can wait through a failover, and its client would then leave a healthy server for want of a pong. The order stays, and the manual names the old C clients.

## A denied large write
A node does not buffer a large message from a client with no rights, so it cannot answer by tag, and ends the stream. It first answers all that it has read. So a client may take whatever is left for denied.

## JSON arrays
The importer counts lines, for its bookmark and to tell rows apart. Rewriting an array into lines on the way in would break the bookmark's digest of the file. So an array's items are counted as its lines.
An unnamed first column is left out only where it has digits alone. R's row names can be the only key, and dropping them in silence would lose data.

## Checks that changed
`Recipes.java` waited 45 s for two nested containers, of at most 15 s each. It now waits 135 s for the same two, of at most 60 each. The clients of the differential test and of `reaping.rs` now keep their sessions alive meanwhile.

A second reader (a model) found that my first change had left four checks weaker. The recipe awaited only one container. `ns_lock_takes_parents_data` watched for 35 s, and so could no longer fail.
The fuzzer ended before any container went, and one script's control would have failed. All four now wait as that reader advised. **A longer delay makes every check that something does *not* happen pass in silence.**
