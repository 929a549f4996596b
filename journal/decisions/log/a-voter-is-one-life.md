# A voter is one life, and refounding takes everybody

`log/meta/src/member/{slot,voters,pledge}.rs` and `log/meta/src/refounding`. The model is `testing/models/src/lives`.

## The problem
Raft assumes that a voter never forgets. [The old restart rule](meta-store-restart-rule.md) let a member that might have forgotten keep its ID, and made up for that by polls, stamps, fences and floors.
To [restart beside the dead](restarting-beside-the-dead.md) it then gained proofs, tokens, narrowed quorums and notes of successors. Each mend showed two more cases.
At a142a9c6 five known issues lost acknowledged writes, with eleven failing tests, and six more kept a sound majority waiting.
Every one of those losses needed a node that answered to an ID whose promises it no longer knew.

## Options

| option | outcome |
| --- | --- |
| Patch each case (a142a9c6) | The product's list of lost data grew from 5 entries to 19 while that was done. |
| A removed member draws a new ID (bb88ae45) | It closed four of the ways, and nothing about members that stay. It was the hint. |
| Keep the ID after hearing from a sound majority | Loses a write in the model. |
| A new ID, and refound with four of five | Loses a write in the model, with two old disks. It is what `resume` does, with an operator's word. |
| A new ID, and an empty log | A power cut would lose everything. |
| Our own consensus in place of openraft | Not built. With lives, openraft's one assumption is true. |
| **A new ID, keeping log and vote, and refound with everybody** | Chosen. |

## The rule
[The architecture](../../../docs/restarts.md#the-metastore) has the steps. Each of these smaller changes also loses a write in the model, or makes a seed that lacks one:
a new life that drops its vote; a pledge that keeps its ID, or ignores ballots; no confirmation; refounding on an earlier roster; a seed without the old half of a joint membership.

Unaided, the members that are known to be lost must be none, or fewer than a minority can be. That leaves room for a disk that is old unnoticed.
So three nodes with one empty disk, which then all reboot, ask for `resume` though all of them answer. The room is not needed while every majority has a voter that has kept its ID.

## What openraft needed
- A pledge and an install stop Raft, edit the file, and start Raft again. `install_full_snapshot` panics on an uncommitted vote.
- `shutdown` does not wait for the state machine or a snapshot's builder. Either could overwrite the seed, so the member waits until both are dropped.
- The seed's index is one past the best log's. At the same index, a follower that has committed it panics.

## Decided while building
- **A lone voter takes a new ID at every start**, even with a watermark. So the one path that asks whether the store has grown is the survey. It costs two more syncs.
- **A store that has grown cannot shrink to one.** Seeds raise a lone voter's index, so an index no longer shows which came first. Nodes that know of growth heed no store of one, unless `recover` made it.
- **A learner is added only after the leader is confirmed.** A log that names a member's ID ends that member's count as lost, and a deposed leader's log must not do that.
- **A leader asks its voters' nodes for their IDs** after 200 ms without a quorum. Rebooted nodes answer pings, so it would otherwise hold a refounding up for its whole 2 s limit.
- **The seed travels in pieces** of 4 MiB, since the registers can outgrow a message. The confirmation comes after the last piece.
- **No outage is waited out for a member.** A zone's two members are replaced after `replace_after`, because a third's reboot would stop the store meanwhile. Only the membership moves. 4f0134f5 gave their whole nodes up, which would have copied their shards in mid-outage, and was taken back.

## What it costs
The waits are in [the guarantees](../../../docs/guarantees.md#when-the-cluster-waits). Each reboot costs three entries: the learner, the joint membership and its end.
In simulated time, a store is whole within a second of a reboot of all, which `a_reboot_of_all_needs_no_operator_and_no_version_leaps` asserts for one to five members.
An upgrade from a142a9c6 ends each member's life once. So with two of five dead it stops the store until all three are upgraded and `resume` is given.

`resume_after` ends the waits with no operator. It is off because the silent then count as lost, and one disk that is old unnoticed beside two of them can lose a write.

## What was run
[The replaced tests](../../replaced-checks/meta-store-under-lives.md) are listed apart. Deleting the polls uncovered [one bug](../../bugs/meta-store/vote-on-a-crawling-disk.md).
A process test then showed that [the limit on lost disks was wrong for two and four members](../../bugs/meta-store/two-members-asked-for-recover.md). No seed of these searches failed:

| search | seeds | before or after that mend |
| --- | --- | --- |
| `stratum-sim meta` | 2,000 from 31,000,000 | before |
| `stratum-sim growth`, and `troubled-growth` | 150 of each, from 31,000,000 | before |
| `no_write_is_forgotten_while_the_quorums_shift` | 3,700. The last 2,900 had power cuts and `resume` in mid-fault, and the last 500 resized the roster. | before |
| the same, with half of an even roster harmed | 1,500 | after |
| `registers_stay_linearizable_and_the_store_recovers` | 500, and 500 | before, and after |

The code was not weakened to see whether these searches would notice. Only the model was.

## What is left
If all members are put back while other nodes run on, those keep their views of the history that was given up. A store that is then moved to them has no leader until they restart:
`nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart`.

That refounding could begin a [new history](histories.md), which would clear their views. It was not built, for two reasons found by reading. Its seed would be tentative, so a power cut before the election would ask for `recover`.
And so would a second return to the same copies, beside nodes that had adopted the first. A restart of the other nodes is the smaller cost.
