Replaced by [one life for each voter](a-voter-is-one-life.md). The code that this describes is in a142a9c6.

# The MetaStore's restart rule

`log/meta/src/member/{restart,large_quorum,gate}.rs`. The model is in
[protocol-models.md](../testing/protocol-models.md).

## The problem

Raft assumes that a member remembers its votes and what it acknowledged. A disk put back to an older
copy has forgotten both and looks healthy, so every restart has to be treated as one.

The design's rule was one poll of a larger quorum (four of five): adopt the highest vote, and refuse
candidates behind the best log. **That is not enough.** It covers what was decided before the poll, but
not what is still being counted. This was found by hand before any code, and the model confirmed it.

1. Leader L sends an entry, and X acknowledges it. X rolls back and polls B, C and D, who lack it. Then
   it reaches B. L commits on L, B and X's old word, while X, C and D elect a leader without it.
2. The same with a vote for a candidate that X did not poll.

## Options (reasoned, not measured)

| option | why not |
| --- | --- |
| poll all five | Four of five must recover from a total loss of power. |
| replies carry every member's boot, and the leader discards counts from old boots | openraft cannot be told to forget a vote, or a matched index at an exact moment. Boot IDs also have no order. |
| each restart forces a new term | A rejoining member would depose a healthy leader. |
| members durably bar whoever missed the poll | Needs new durable state, and a protocol to lift the bar. |
| **stamps and a fence** | Chosen. Needs nothing on disk but Raft's own vote. |

## The rule

A restarted member neither votes, acknowledges nor stands until min(n, n − q + 1 + M) voters, itself
included, have answered two rounds. The voters are those of the best log that answers.

1. **Survey.** Each member changes its *stamp* and reports its ballot. A candidate collects stamps before
   its ballot begins and gets no vote with an old one, so an election under way cannot finish (case 2).
2. **Fence.** Each member raises its vote to just above the highest ballot, and then reports its log.
   The old leader can get no more acknowledgements (case 1). If that ballot's leader answered the survey
   and still leads, it is spared, and its log counts: that has all that was ever acknowledged to it. If
   the others follow a leader that did not answer, the member waits, and deposes nobody.

The best log reported is the member's *floor*. It elects nobody below it, itself included. So a leader
may go on counting an index that the member has lost, until a heartbeat shows the gap.

- **The floor may go down.** It can be an entry that was never committed and whose only holder then
  dies, which would stop four live members for ever. So members report real logs and never floors, and
  one that is stuck polls again. Each poll is sound by itself.
- **An empty or corrupt disk is a new member**, with a new random ID. It answers nothing for the old one.
- **The operator can rebuild the store** without the absent, and writes may be lost: see
  [going on after lost disks](../cluster/going-on-after-lost-disks.md).

## What I got wrong

Both were found through the model and by reading the code against it, not by my simulation.

- **A lone voter has no witness.** Every store starts as one voter. A founder put back to that moment
  polled only itself, and could have overwritten the real store. It must now hear from its roster too,
  and asks the seeds.
- **Counting restarted members among the replies** is unsafe at M = 2: a member can answer a fence and
  then roll back. The poll now allows for M rollbacks whoever answers.

## Do the tests notice a broken rule?

Each rule was switched off in turn, by a temporary edit, with 200 random seeds.

| switched off | random test | directed tests |
| --- | --- | --- |
| the whole poll | fails (3 seeds) | 5 fail |
| the floor | fails (4 seeds) | 1 fails |
| the quorum round before a read | fails (14 seeds) | 2 fail |
| the lone voter's search | passes | 1 fails |
| the fence | passes | none did, so case 1 became a test. It loses a committed write without the fence |
| stamps | only in that their mark never ran | none; the model alone shows that they are needed |

Two hundred seeds of random faults did not find these races. That is what the model is for.

## What it costs

- With three members, a restarted one needs both others. With five, two dead and a third restarted wait
  for a fourth. Two wiped and a third restarted before they are replaced need `stratum recover`.
  The first two cases were [narrowed later](restarting-beside-the-dead.md).
- A store of one voter that later grew, put back to before it was told to, is caught only if it can
  reach a seed that is a member.
