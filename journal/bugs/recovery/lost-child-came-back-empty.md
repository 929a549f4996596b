Replaced by [a `recover` that surveys, plans and applies](../../decisions/cluster/recover-plans-and-applies.md). What is called open below was so at the time: [the known issues](../../../docs/known-issues.md) have what is open today.

# A lost child came back empty, though its parent's store had its rows

## How it showed
In [random scenes that wipe whole disks](../../searches/attacking-the-meta-store.md#what-recover-lost). Two replicas miss a split, and the other three lose their disks. The map knows that the split is finished.
`recover` took the parent back to before the split, and brought the child up with no rows. So half of each table was gone, however old, though two running nodes held it. No line began with `!`.

## Cause
A child with no store was recovered like any shard with none. Only the child of an unfinished split got its rows from its parent.

## Fix
A child with no store now waits for its parent, if that is down too. Once the parent's store is chosen, `recover` looks whether it still owns the child's hashes. If so:
1. It seals the child's log with a gap, and trims the log to there.
2. It records the split as unfinished again, with the child's log beginning at that point.
3. The parent forks into the child as it skips its own gap, as it does in mid-split. Its nodes then finish the split.

A line that begins with `!` says so. No message, entry or record has a new form. The code is in `cluster/cluster/src/admin/lost_children.rs`.

It costs the child one more gap. And if the child's log cannot be sealed, the parent stays down too, until more of the child's log servers run.

## A first mend that failed
It left out step 1, and forked at the child's first position. It passed on none of 24 seeds:
- Where the child's log had been trimmed, the fork did nothing, since a child takes none from before its trim point. The split then ended, which has the parent sweep the last copy of those rows.
- Elsewhere the child's first position came to have another state than before, and the simulation's check of replicas ended the run.

## What is left
In these cases the child still comes back empty, and `recover` names it in a line that begins with `!`. That is no fix, and the bug is open.

**The parent's furthest store is from after the split**, and only an older one has the rows. That includes a store that plays past the fork during `recover`, after the child's log was trimmed.
The older store is replaced before the operator sees the line, and with no `recover` at all if the parent serves. So copy the data folders before you start any node.
A replica forks only as it plays, or into a store that no replica has open, so a mend takes another order between nodes.

**`recover` does not split again** if:
- the child has split too. A new fork knows of no grandchild that is on the map, and is of another era than one that is not.
- a second child of that parent has no store. A shard has a part in one split at a time.
- either shard is moving, or the parent is in another split.

The parent then keeps those rows on disk until it next splits, but no command reads them. No mend was tried for these, and only the case of a grandchild that the map has lost has a test.

## Tests
`recover_forks_a_lost_child_again_from_a_parent_that_goes_back` failed before the fix. `recover_forks_a_lost_child_again_at_a_second_try` cuts `recover` short, and later brings back a lost disk.
`recover_forks_no_lost_child_over_a_grandchild_that_is_left` shows that the fix does not pass over a grandchild's store.

`recover_takes_a_lost_childs_rows_from_an_older_store_of_its_parent` is expected to fail. It first demands the line that begins with `!`.

## Attacked
By a reviewer who wrote none of it, with and without the fix on the same seeds. No scene lost a row with the fix that it kept without.
- **404 random scenes** had up to three splits, children that moved or had three replicas, and nodes that were late or lost only a store. In 150 of them `recover` was cut short, or a node with the child's store returned,
  just after the parent's stores were compared. The fix kept more rows in 119, and the same rows in the rest. No parent stayed down once the nodes that `recover` named were started.
- **About 200 ordinary disasters** around a split lost as many writes either way. In about 70 seeds of [the scenes that wipe disks](../../searches/attacking-the-meta-store.md#what-recover-lost) the fix lost no more, but only one of them split a child off again.
  In one other, the two runs' timing parted, and with the fix a later `recover` failed three times to rebuild the MetaStore. That step comes before this code, and the failure was not traced.
- **Ten real nodes, with a backup running.** The fix kept 20 of 20 old rows, and the build before it kept 7. Five moments from before and after were restored with the right rows. Two from within the outage were refused, as without the fix.

**The fix does not help while a replica of the parent stays down, if there is a spare node.** `recover` gives that replica up, the controller begins to move the shard, and a moving shard is not split again.
So the child comes back empty as before, with the line that begins with `!`. If the move begins a moment later, `recover` first fails with "has just changed; repeat this command", and has trimmed the child's log by then.
Start all of the shard's nodes first, if only empty. `recover_forks_a_lost_child_again_while_a_replica_stays_down` is expected to fail, and does on eight seeds of eight. No mend was tried.

## Since
The code that this describes was replaced when [`recover` came to plan, and then apply](../../decisions/cluster/recover-plans-and-applies.md). That entry says what is left now.
