# Holding an upgrade open, and waiting beside an early release

*2027-01-09.* Code: `cluster/cluster/src/format/{hold,earlier_builds}.rs`.

## The problem
The format rose as the last node registered. To keep the way back, the manual said to leave one old node running. So no operator could see
the new build on every node before it was too late, and a node that was given up as lost ended the trial unasked.

## The options

| option | why not, or why |
| --- | --- |
| Never raise the format unasked | Safest for going back. But fixes of losses wait for the format, and every script that follows today's manual would leave them off for good. |
| A setting that makes a node announce the old format | It needs no register, and works for one node. But the old build refuses a config with an unknown key, so a rollback needs an edit. To finalize takes another rolling restart. |
| The hold inside `map/format` | One swap decides between a hold and a raise. But the old build reads that register as a bare number. |
| **A register of its own, and a rewrite of `map/format`** | The old build ignores unknown keys of the map, and still saves them for a recovery. |

The MetaStore has no transaction over two keys. So a raise reads the version of `map/format`, then the hold, and swaps on that version. A hold writes its
register, and then writes `map/format` again unchanged. A raise that missed the hold has an old version and loses. If it won first, the hold sees the new format, and fails.

The hold names a format, and is void once the cluster is past that. Otherwise one that came too late would block the next release's upgrade.

**The cost.** A cluster of one node cannot be held: it raises the format as it starts. While a hold lasts, the controller reads two registers in each round.

## An early release
This build logs entries in format 7 at least, which stops an earlier build's replica. No request tells c6f276d1 from 97c10ed1, and both speak peer protocol 5.
So the guard goes by the nodes' records, and by which of them answer pings.

- **To exit** was the first idea. But when all nodes start on old folders, a peer answers for a moment before it has rewritten its record. A slow one would stop the others.
- **To raise the register to 7 as soon as no early build runs** gives a plain invariant. But every node that has not started yet is then outdated, and so lost, and a large cluster begins to move shards.
- **To hang the wait on the check of the seeds** covers every path. But `recover` would then see an empty map on old folders.
- **So a node only waits before it opens its first shard**, runs no controller meanwhile, and refuses `resume` and `recover`.

An early build that starts later, beside nodes that serve, is not waited for. Its replicas stop at their first entry. A node that waits still forwards its clients' calls.

## Checks
`held_upgrade` does it all with the real 97c10ed1. `runs_beside_an_early_release` has the real c6f276d1, and is in the long suite. A simulation checks the wait in CI.
