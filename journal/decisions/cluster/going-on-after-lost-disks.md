Replaced in part by [a `recover` that surveys, plans and applies](recover-plans-and-applies.md). The gap in positions stays.

# Going on after too many disks are lost

All of this was reasoned, and then tested on real processes (`tests/processes/recover.rs`) and, for the
MetaStore, in simulation. None of it is measured or model-checked.

## The problem

We began with two overrides: `Change::accept_loss` for a seal, and `Meta::stop_waiting` for the restart
rule. They cover two dead nodes and a restarted third. Listing the other cases showed that they are not
enough:

- With three of five wiped, the MetaStore has no majority of its voters, however little it waits for.
- A store may be **ahead** of the recovered log. Once the log grows past it, it would play on from the
  middle of another history, and nothing but the checksum layer would notice.
- Every surviving store may be **behind** the trim point, or the log may have a hole.
- The rebuilt MetaStore may hold an **old chain**. Its next segment number is then one that servers
  already hold, with other records in it.

## Options

1. **A rule for each case.** The chain lists where losses were accepted, each store records how many it
   knows of, and one that is ahead is thrown away; a store that is behind skips the missing entries.
   That throws away the best copy there is, and skipping entries makes a state that never existed: a
   conditional write may come out differently.
2. **An offline tool** that rewrites data folders. It has to be run on every machine, in the right order,
   and the operator has to pick the best one.
3. **Leave a gap** (chosen). The next segment starts 10^12 positions on ([now a little more](../../bugs/recovery/store-of-an-earlier-recovery.md#fix)). Replicas play what they can and
   stop at the gap. Then the gap is trimmed, and the furthest store skips it.

With a gap, "ahead", "behind" and "came back later" all become *behind the trim point*, which replicas
already handle, and no store needs a new field. The result is always a prefix. The costs: every other
replica needs a snapshot even when nothing was lost, and entries after a hole are given up.

## The MetaStore

The usual way is to make the best member a cluster of one and grow it again. Our roster never shrinks
while a node on it is absent, so it would have stayed at one voter. Instead all members that answer get
the same snapshot, with the emptied ones as voters under their new IDs, and with term, index and versions
far ahead. That also covers what `stop_waiting` did, so it was deleted.

Running nodes may know newer registers than any surviving member, so theirs are merged in. The chains of
shards that are down are marked as doubted *inside* that snapshot: otherwise an automatic failover could
extend an old chain before the command got to it.

## Found on the way

A replica that stopped being stranded by any other means than a snapshot would have gone on asking for
one, and then aborted when it came. Nothing could do that before `skip_to`. Found by reading.
