# `recover` surveys, plans and applies

## The problem
Log files numbered their segments, but did not say where each began. So `recover` guessed, from writers' sequence numbers, 32-bit fingerprints, remembered boots and stores' times.
Each guess needed witnesses, and each search found another way to mislead those. Lost children had three mechanisms, each with a list of cases that it skipped.
Three known issues were left, with five tests. That design is whole at a142a9c6, in `cluster/cluster/src/admin/`.

## The design
Headers now say where each segment begins, so nothing is guessed. [The architecture](../../../docs/restarts.md#going-on-without-lost-disks) has the steps. These choices were not obvious:

| question | chosen | the other way, and why not |
| --- | --- | --- |
| When are headers linked? | After the MetaStore is rebuilt, at every attempt, while the shard's record says `may_be_stale`. | Once, in the seed, as before: a repeat would not look again. Always: a node of another history could outbid a chain that is known to be current. |
| Who may seal a doubted chain? | Only `recover`. | A failover could, as before. It would skip a million numbers, and so beat the segments that were yet to be linked. |
| One survey? | Rounds, until one finds nothing new. | A split that no map has may be only an entry in the log, which a replica must play. A lost elder child can be told from an unplayed one only after that. |
| An unfinished split | Both halves are recovered, and `recover` finishes it. | Reopening the split worked for one child at a time, and not during a move. |
| A child with no store | A *stand-in*: a copy of an ancestor's store, at that store's position, behind the child's trim point. | Forking straight to the end of the gap would skip the audits, and beat a real store that turned up before a repeat. A stand-in loses to any real store by position alone. |
| A missing link | The earlier segment stretches to the next, with a caveat. Marks stop a replica from crossing. | A made-up segment from the commit point on disk: that lags, so it would drop acknowledged entries, and trip the assertion of a server that knows more. |
| What does an order name? | The gap's mark, and the store's position after a flush. | The store's opening. A store that was reopened at the same position has the same entries. |
| The parent's old rows | It sweeps them, after its stand-ins have been copied. | They were kept as a possible last copy, which a stand-in now is. |

A replica that comes to a fork while the child's log is trimmed and down now leaves its copy there too, before it sweeps.

## What went wrong
- **"The higher number wins" linked another history.** A node of an earlier recovery had a higher segment that began among this history's committed entries, and a server's assertion fired.
  Now a node whose store the map rules out gives no headers, and a link that would cut off committed entries is refused.
- **Refusing every pair of sibling stores was too much.** A rebuilt map still vouches for a store on its chain, unless it has missed the recovery that the store comes from.
- **A local log with stray stores on other nodes could not be recovered**, since those cannot play it. A process test showed that. It now goes on as a native log.
- **After an attempt was cut short, status told the operator to bring nodes back**, and `resume` said that nothing waits. An independent check found that. Both now name the unfinished recovery.
- Four process tests no longer lost anything. The first guess was an unsynced trim. In fact a server keeps trimmed entries for a second or two, and now plays them at its start.

## Cost
Replicas play out once for the survey and once for the audit, and each time wait 3 s for an entry that never comes. Each lost split that only its child tells of takes another round.

## The suspicions
| row | now |
| --- | --- |
| Two writes that two logs had were left out | The seed cannot be replayed, so its cause stays unknown. `recover_keeps_the_writes_that_were_acknowledged_as_a_split_was_cut_off` sets that scene so that two surviving logs must have every acknowledged write. On 300 seeds none was missing. |
| A lost child, or grandchild, comes back empty | Mended by stand-ins, with tests. It is still empty if no ancestor that is down has a store from before the split. |
| `recover` believes a store's time | It reads no store's time. |
| It takes a node that holds entries for a blank one | A node is asked again after it has shown that it has started, and a failed disk does not make it blank. This is reasoned: no test hits that round trip. |
| It has its old faults on an old node | Upgraded nodes refuse that node's orders to play out or skip. |
| A split never ends | `recover` finishes it, with no entry that could lie past the child's start. |
| A third recovery chooses the wrong history | Narrowed: no clock decides it. |
| IDs used twice; wrong rows that nothing noticed; a damaged store that starts over twice, or is further; an absent node | As they were. |
