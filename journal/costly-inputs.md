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

At 0721f79, 32 of the testers' 35 scripts pass, in one run each, beside a compiler. These do not, and the last was found while mending another:

| the client | cost | why |
| --- | --- | --- |
| appends entries of 8 MB to a bare log, through every node | 426 ms | each crosses a link whole |
| keeps 200 connections to one node busy | 322 MB | probably each one's fixed memory, which is in no budget |
| leaves etcd transactions' answers of 28 MB unread | 276 ms | not known |
| writes 60 KB at a time, through every node | 600 to 900 ms | a proposal batch is sized by the time to apply it, and not to replicate it |

A flood of ZooKeeper multis that are over the budget passed this time, and took 332 ms in an earlier run.

The first and last want the same cure, a bound on each client's bytes in the links between nodes. The search has not been repeated with
fresh eyes, and the first one suggests that it would find more.
