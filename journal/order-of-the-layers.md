# The order of the layers

Bottom up: observe, snapshot, trim, lease, checksum, time, liveness, batching, sessions, fencing, then the
databases (`cluster/cluster/src/shard/layers.rs`). This was reasoned, not measured.

Two rules fix nearly all of it.

1. **Below batching a layer is paid for once an entry; above it, once a command.** Sessions has
   to see single commands, since a retry comes in another batch than its original, and so has
   [fencing](fencing.md). They alone are above. Time below batching means that a batch shares one timestamp, which no database minds.
2. **A layer covers what is above it.** The checksum sits below time, liveness and sessions, so that
   their writes are compared too. Time sits below liveness and sessions, which read `txn.now()`.

A layer's own entries start at its own height and skip the queue of commands. So a lease renewal is
never batched behind a megabyte of rows, and never refused as overload.

Snapshot and trim add no headers, and could go anywhere. Observe is lowest so that it sees all.

**Considered: sessions below batching**, deduplicating whole batches. It is cheaper, but protects
only against the log's own repeats, and the log has none. Clients' retries would go through.

**Considered: a lease that wraps every entry**, as the first design had it. The lease that we built
adds no header to commands at all; see `leases-and-follower-reads.md`.
