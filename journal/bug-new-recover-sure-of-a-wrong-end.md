# `recover` believed servers that were still copying a segment

## How it showed
In the simulation, on bare logs, in attacks on [`recover`'s other fixes](bug-new-recover-loses-a-moved-log.md#attacked). No map knew of a seal, and all three copies of the last entry before it were gone.
A server copies the newest segment first, so the others had a later entry and still lacked that one. They were intact, and were believed. `recover` dropped the entry, moved the later ones down,
and said nothing. It took one of two more things:

- The log had grown from three servers to five, unknown to any map.
- One of the three copies was [a repair on another machine](bug-new-recover-missed-a-repair-elsewhere.md).

## Cause
A majority was counted of the servers that the map names, so two were enough. And a server that had a record of a later segment was taken to have copied all of the ended one, in whichever boot.

## Fix
A segment that no map has is taken to have had five servers, or as many as there are known nodes if those are fewer. And of a server's earlier boots only the last is believed, if that boot
had a record of a later segment. The lost entry cannot be brought back, but `recover` now says that it is not sure.

## Tests
`recover_does_not_take_two_servers_for_a_majority_of_a_log_that_grew` and `recover_does_not_take_a_segments_end_from_servers_that_are_still_copying_it` failed without the fix on each of 64 seeds,
and pass on those. Each fails with only the other's half of the fix.

**Their first versions were wrong, and were replaced.** They failed on 9 and 29 of 32 seeds, and with the fix still on 5 and 29. They cut a server off at the next record that any node copied,
of any log. On each of those 34 seeds no server that was left had the later entry, so the log had only lost its end with all of its copies, which `recover --accept-loss` allows.
So those figures were inflated: the first test showed the bug on four seeds at most, and the second on none.

Now they seal once more, so that the later entry is in an ended segment, and ask the server itself until it has that entry. Then they assert that it lacks just the one before.
The first also cuts its two servers off for longer, and lets them hear of the chain before they reach the others. The lost disks and the last assertion are the same.
They run on four seeds like their neighbours, since every seed now sets the scene. A helper who did not write the fix replaced them.

## Cost
In these cases a shard now loses its later unflushed writes unless a fingerprint or a writer shows the end, and a bare log keeps its likeliest end. `recover` says so. No disk need have gone back.
- [Three of five](bug-new-recover-loses-a-moved-log.md#three-of-five) are not believed once one of them has started twice since the map's last segment. That used to take a reboot, or a trim.
- Nodes that are dead or were removed count as known, as do seeds that never ran. So a cluster of three that has ever had a fourth node needs all three servers, none of which has started twice. A log of one or two
  servers in such a cluster may never have enough.
- A segment of the map that names no boots, such as a single node's, is counted as if no map had it.

## Attacked
Run by that helper, and held: the two scenes above. Only read, since the simulation has no cluster of under five nodes: the known nodes are this one, the seeds, all that any surviving map has,
and all that have called a member. So a cluster of one to four nodes that never had others counts as before. The last two costs were found by that reading.
