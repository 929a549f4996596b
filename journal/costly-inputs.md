# The search for costly inputs

*2027-01-01.* Two testers who wrote none of the code read it, and then tried to hurt a cluster of five nodes with TLS, as one client with a
certificate of its own. A finding is a bystander's call that waits over 250 ms, or a node that grows by over 256 MB.

## The problem

At db85ba0 all of the reported defects were mended, and we believed that [the meter](bounded-work.md) and [the budget](admission.md)
covered everything. The testers found nineteen more kinds of input within the hour. None changed an answer. They fall into five causes:

| cause | examples | at worst | the cure |
| --- | --- | --- | --- |
| Work in apply that was not counted, since it touched no store | sorting 800,000 column names; splitting a key at each zero byte | 3.3 s | [limits on columns](wide-rows-and-bare-logs.md), and 32 KiB on keys and paths |
| Memory that grew with a key's length | 300 keys of 1 MB, in RocksDB's indexes; long paths, in timers | 1 GB | the same limit |
| Decoding swells a message before it is charged | a reader's ACL of 74,000 entries; rows of 90,000 columns | 700 MB | rows stay encoded, and requests are decoded when served |
| A thread was shared by task, and a client can have any number | 4,000 watch streams; 1,000 sessions that pipeline | 3 s | [a run queue for each client](fair-threads.md), [also for ZooKeeper](zookeeper-on-fair-threads.md) |
| Work that had no client, on the protocols' thread | handshakes, HTTP routes, finding watchers; a log's unread followers | 2 s, 2 GB | [threads of their own](handshakes.md), and reserving before reading |

## What we got wrong

We first paced clients by estimates of each step's cost. Every finding was a step with no estimate. What held was a rule that needs no
list: time by the clock on the frontends, and counts at the store in apply, where replicas must agree.

## What is left

A third tester searched again after the frontends moved to the serving path. [Most of those findings were mended](costs-on-the-serving-path.md),
and [a congestion window](bytes-in-flight.md) cured the floods of 60 KB writes and of a bare log's largest entries. These are left, with 32
threads, on a machine whose load average was 55 to 170. The time limit could not be judged for the other scripts at that load.

| the client | cost | why |
| --- | --- | --- |
| floods ZooKeeper multis that are over the budget | 185 to 530 ms | each of 40 entries in flight spends its slack before a costly one; the apply thread also waited for a core |
| keeps 200 connections to one node busy | 200 to 286 MB | 130 is the data written, and most of the rest is free memory that each thread keeps |
| leaves 800 answers of a megabyte in JSON unread | 530 to 770 MB | not known; 100 is RocksDB's, in the threads that read cold rows |
| follows a bare log of tiny entries 5,000 times | 323 MB | not known; it was 978 |
| grants 160,000 etcd leases, or revokes one of 150,000 keys 1,000 times at once | 335 to 510 MB, 0.7 to 2 s | leases are stored data, each revocation reads every key, and followers fall behind the leader's steps |
| lets 300,000 rows with 16 indexes expire at once | 2 s | probably the same pace of steps |
| lists 4,000 times a cluster's very many tables | 376 MB | not looked into |
