Replaced in part by [roles and services](roles-and-services.md). Snapshot and trim are no longer layers. [The architecture](../../../docs/architecture.md#the-layers) has the order of today.

# The order of the layers

Bottom up: observe, snapshot, trim, lease, checksum, time, liveness, batching, sessions, fencing, then the
databases (`cluster/cluster/src/shard/layers.rs`). This was reasoned, not measured.

Two rules fix nearly all of it.

1. **Below batching a layer is paid for once an entry; above it, once a command.** Sessions has
   to see single commands, since a retry comes in another batch than its original, and so has
   [fencing](../platform/fencing.md). They alone are above. Time below batching means that a batch shares one timestamp, which no database minds.
2. **A layer covers what is above it.** The checksum sits below time, liveness and sessions, so that
   their writes are compared too. Time sits below liveness and sessions, which read `txn.now()`.

A layer's own entries start at its own height and skip the queue of commands. So a lease renewal is
never batched behind a megabyte of rows, and never refused as overload.

Snapshot and trim add no headers, and could go anywhere. Observe is lowest so that it sees all.

**Considered: sessions below batching**, deduplicating whole batches. It is cheaper, but protects
only against the log's own repeats, and the log has none. Clients' retries would go through.

**Considered: a lease that wraps every entry**, as the first design had it. The lease that we built
adds no header to commands at all; see `leases-and-follower-reads.md`.

## 2027-01-01: the order is checked

This page was all that kept the order right. Three wrong stacks were known to start and then misbehave: Split without
Reclaim, Time above Sessions, and Sessions below Batching. We went through all 55 pairs of the eleven layers, asking of
each what the upper one's header, its own entries and its attachments would miss if it were the lower. A layer's own
entries pass only through the layers below it, which explains most of the table. It was reasoned from the code, and the
wrong stacks were not run.

| lower | upper | the other way round |
| --- | --- | --- |
| time | sessions | Sessions sees time zero, and never expires one. |
| time | split, liveness | Forks and expiries have no time. A restore applies them even if they came after its moment, and an expiry's command sets its timers from time zero. |
| disk_pressure | time, liveness | Ticks and expiries never hear that the disks are full. |
| checksum | batching | It would keep several digests for one position. |
| checksum | time, split, liveness, sessions | What those write, and what their entries make databases write, is not compared. |
| batching | sessions, fencing | A command that still has an attachment is not batched, so batching stops. |
| batching | quota | A batch has the highest priority, so a full disk refuses only lone commands. |
| sessions | quota, fencing | A retry of a write that took effect is refused. |
| checksum, time, split, liveness | quota | The last of the reserve slows the audits, ticks and sweeps that free space. |

The other 36 pairs may go either way, at some cost in speed or in what is measured. A lease's claim that is refused only
sends reads to the barrier, so lease has no rule. Two needs were found as well: trim needs snapshot, and backup needs time.
Nothing had stopped a layer from taking the tag of the stack's own keyspace either.

Sorting the layers by their rules was the other option. We kept the written order, since one expression is easier to
read than the result of a sort, and most pairs have no rule to sort by.
