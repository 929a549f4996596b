# A sequencer that woke during a recovery acknowledged a write that only it had

## How it showed
In seed 584 of [the random disasters](../../searches/disasters.md). A paused sequencer woke after `recover` had gone on without it, and
applied a write that no other node had. Nobody waited for that answer, so a scene was written in which a client does.

## Cause
A chain ends each segment where the next starts. After a recovery's seal that is a whole gap further on, so a server takes every record that it
has of the old segment for committed. That includes one that a sequencer stores just before it hears of the seal. Its replica played that
record, and answered the proposer.

## Fix
A replica that stands before a gap answers "outcome unknown". It tells that by how far the log's commit point is ahead of it.
The shard's flag would not do: it can stay set on a shard that serves, and is already clear when a node wakes late.

Recording the segment's true end in the chain would stop the entry from being played at all. That was not built, since a node that starts
during a recovery could then no longer supply acknowledged entries that the seal had missed.

## What is left
That node's watchers and stale reads may still show the write, like any other that a recovery gives up.

A review, by reading, found that this is no wrong answer by [the guarantees](../../../docs/guarantees.md#when-the-cluster-waits):
- The writer is told "outcome unknown", so to every client the write took effect and was then lost, as an acknowledged one may be.
- A linearizable read, each stretch of a table's watch and the start of an etcd watch all wait for a barrier. Its tail lies past the gap, so that replica answers none.
- That leaves etcd and ZooKeeper watches that were open already, and etcd's serializable reads. An etcd watch is [ended at the gap](etcd-watch-crossed-a-loss.md), and the runbook has the operator restart all applications.

Muting such a replica was not built. It would hide this one write, and not the others that the same clients saw and the recovery gave up.

## Test
`a_sequencer_that_wakes_during_a_recovery_acknowledges_no_lost_write` lost the write on 9 of 16 seeds without the fix. Earlier versions
of it passed with no fix: the sequencer stayed up, and the write survived. It is now killed as soon as it has answered.
Two changes of timing later kept it from appending at all. So every seed must now also get the answer of an entry that was played before the gap.
