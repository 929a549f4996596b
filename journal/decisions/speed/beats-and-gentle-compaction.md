Replaced in part by [one loop](one-loop.md) and [the write round](the-write-round.md).

# Beats, fewer rounds and gentle compaction

## The problem
`kestrel.json` took about five cores at 200,000 ops/s, and no rate held its limits for a minute. A profile
put a fifth of all time into putting threads to sleep and waking them: 29,000 times a second, at some 33 µs
each, since in a virtual machine both leave the guest. The leader's thread was 87% busy, most of it in `send`.

## The spikes
A copy of the referee that also counted slow reads in each 50 ms showed two kinds.

- **One every 2.1 s at 200,000 ops/s, and every 4.3 s at 100,000.** We had blamed our flushes, and then our
  log files, which fill at just that pace. With flushing off they stayed. They are the referee's own garbage
  collections (`GODEBUG=gctrace=1`: every 2.14 s), and at 200,000 ops/s they alone make about 1% of reads
  take over 5 ms. On that machine the referee cannot show much more, whatever the server does.
- **Seconds of slow writes whenever the stores compacted.** Those were ours.

## What we tried
Five nodes on one 32-core EPYC virtual machine, 200,000 ops/s for 12 s, one run each. Three more runs were
spoilt by the host, which stole over 100 CPU-seconds in each. The switches were never committed.

| | cores | read p99, ms | write p50, p99 | follower's wake-ups a second |
| --- | --- | --- | --- | --- |
| before | 5.3 | 7.9 | 4.4, 13.6 | 3,400 |
| link-time optimisation (in all rows below) | 5.3, disturbed | 16.8 | 4.6, 23.9 | 3,200 |
| beats of 0.5 ms | 4.4 | 5.5 | 5.4, 12.7 | 2,300 |
| and a round waits for the last, up to 3 ms | 3.7 | 6.0 | 5.3, 16.5 | 2,000 |
| beats of 0.8 ms, rounds 3 ms apart | 3.4 | 6.6 | 6.8, 17.8 | 1,500 |

## What we chose
- **Beats of 0.4 ms.** The protocol thread sleeps by the clock and then takes all that has come. It does so
  only just after a run of 24 commands or more, so a lone client never waits. It costs a follower's read
  about 0.8 ms under load.
- **After a round of eight or more, the next waits for it to end**, for 3 ms at most. Clients that wait for
  their answers lose nothing by that, as they would by a fixed gap.
- **Forwarded entries ride with the leader's next round**, where each used to start a round of five syncs.
- **Compaction is paced** by how far behind it is, and **deleted files are freed a little at a time**.
  RocksDB's limiter cannot be changed once it runs, and its Rust binding lacks its delete scheduler.

Together, for 55 s at 150,000 ops/s: 5.5 cores and a p99 of 7.3 and 21.5 ms before (the host stole 37
CPU-seconds), and 4.3 cores, 4.8 and 13.7 ms after. We did not measure the two changes to the store apart.

- **A busy shard puts its flush off** until it has 256 MB of log, or for 30 s. A compaction rewrites a
  gigabyte for every six files, however small they are, so this makes a third as many. We chose it after a
  `seek` whose last eight steps all fell in one compaction, and did not measure it alone.

## What failed
- **Beats from eight commands a run** cost the namespace. A session's reads wait for its writes, so slower writes
  showed in the reads' p99. With 24, `seek` on the namespace alone went from 35,000 to 47,500 ops/s, at the same
  figure for each core (one run each, on a busy machine).
- **Spreading a hot shard's reads from 350,000 a second** made a million reads of one key take 9.0 cores, where the
  leaseholder alone takes 3.9. A count is a poor sign that it is full. It should go by CPU, and does not yet.
- **Link-time optimisation** saved 5 to 10% of the time in user space, and took the build from 3 to 8 minutes.
- **Giving RocksDB our allocator** saved page faults, and a node then died at its start under `libfaketime`.
- **Never giving memory back** to the kernel changed the cores by nothing that we could measure.

## What is left
The profile is flat. Applying a write takes each of five replicas about 7 µs, mostly in cache misses, and
a ZooKeeper request costs a `recv`, a `send` and a wake-up of its client, which no batching can share.
