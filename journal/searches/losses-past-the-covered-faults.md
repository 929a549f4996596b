# Losses and waits that take more than the covered faults, and stay

Each was looked at again, for a rule that would mend it. A test in the last column is expected to fail.

| what happens | why it stays | test |
| --- | --- | --- |
| The first node of a grown cluster goes back with its whole machine, and serves alone. | [The argument](../bugs/meta-store/a2-grown-first-node.md) holds. It has since been [mended by giving up one of its runs](../decisions/log/declared-growth.md). | none |
| A majority that `recover` left out is resumed, after one of its disks went back unseen. | Those three disks are exactly what they were before the recovery, when that `resume` was right. Only the silent nodes know better. | `a_core_that_an_operator_went_on_without_is_not_resumed_after_an_unseen_rollback` |
| An outdated node stays controller. | It runs the older build, which no change to this one reaches. The others would have to depose it. That was not tried. | none |
| `recover` cannot place some segments of a142a9c6, an unsalted store of a lost history plays on, and an upgrade from that release waits beside two dead nodes. | That release did not store what would tell: headers, salts, and whether a member may have forgotten. | `records_with_no_header_are_placed`, `upgrade_beside_two_dead` |

Four more were on this list, and were then mended: [a lost child's rows](../bugs/recovery/serving-parent-destroyed-a-childs-last-rows.md), [falling tokens](../bugs/recovery/tokens-fell-after-two-missed-recoveries.md),
[no member's disk](../bugs/recovery/no-members-disk-left.md) and [a dropped seed](../bugs/meta-store/seed-dropped-with-a-last-copy.md).

## Why three have no fix
Each proof gives two runs in which the running nodes read the same bytes, hear the same messages and get the same commands. A program acts alike in both.
No clock helps, since the outage may last equally long in both.

### The grown first node
- *Run A.* A cluster of one loses power at time t, and starts at time u. It must serve.
- *Run B.* Its machine is copied at t. It grows, all five stop, and the copy starts at u. It must not serve.

All that the growth wrote is on a silent node or was undone, so no change to growth matters. That leaves giving up one of the runs:

| rule | what it gives up |
| --- | --- |
| A lone node waits for `resume` at each start. | No cluster of one restarts by itself. |
| A cluster must say at its founding that it may grow, and only such a one waits. | No cluster of one that exists today can grow. [This was taken](../decisions/log/declared-growth.md), with a way for those. |
| A lone node asks a witness on another machine. | It is no cluster of one. That is what `seeds` already does. |

A second reader (a model) found that this holds only if the machine has rebooted, and that [the script's scene has no reboot](../bugs/meta-store/a2-grown-first-node.md#a-second-reading).

### A majority that a recovery left out
- *Run A.* The store serves on a, b and c. They lose power, d and e stay silent, and the operator gives `resume` without d and e. It must go on: that is the command's only purpose.
- *Run B.* After that loss of power, a, d and e are recovered and serve. They stop, a goes back with its machine, and the same `resume` is given.

The recovery wrote only on a, d and e. A larger quorum for `recover` looks like a way out, since four of five meet any three in two nodes. But `recover` must count empty nodes,
or it could not follow a loss of disks. The fourth may be an empty stand-in for b, and the old b then returns as before. A larger quorum for `resume` forbids run A.

A second reader (a model) could not refute this, by reading. The test has the proof's scene: a loses power again after the recovery, so no watermark is left to tell.
To write the recovery on b or c first would forbid every `recover` beside two dead nodes.

### An upgrade from a142a9c6 beside two dead nodes
- *Run A.* Three members were only restarted. They should serve.
- *Run B.* One of them went back unseen under a142a9c6, and kept its ID, as [that release's rule sometimes allowed](../decisions/log/a-voter-is-one-life.md). A write is left only on the two that are dead.

That release's file does not tell these apart. So the store waits, and `resume` ends the wait. To trust the file would turn this wait into a lost write.

A second reader (a model) found that **this is no proof**, though it found no small fix either.
- That release did store what would tell. Its `member/proof.rs` accepts a file that reaches the machine's watermark, and whose tokens a majority still holds.
  With a142a9c6 as the program and `CONTROL=1`, the script passes: those three restart beside two dead nodes.
- The rest is by reading. To look like the script's scene, run B must have passed that check, and its three must have committed since. The histories have then parted under a142a9c6, and no wait keeps both.
- So a first start could keep the ID if that check passes, and be as safe as a restart under a142a9c6. That brings back its tokens, its survey and `is_proven_by`, for upgraded peers too, and needs a model.
- To drop `predates_lives()` from `member/slot.rs` is not sound, nor is it enough that the file has tokens. Under a142a9c6 a member could run on another machine with the same ID, and only its peers know of that.

## Why a segment of a142a9c6 cannot be placed
Server c missed the end of segment 0, of which it holds ten records. It then took part in segment 1. Every other disk is lost, with every map that has the seal.
- *Run A.* Segment 0 ended at 10. Segment 1 follows on, and could be played.
- *Run B.* The others committed five more first. To play segment 1 after the ten gives a state that never was, such as a conditional write that succeeds though it was refused.

That release wrote neither a segment's start nor its predecessor's end on a server, so c's disk is the same in both. A guess would turn a loss that `recover` reports into wrong rows that it does not.
