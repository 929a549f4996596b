Replaced by [one life for each voter](../../decisions/log/a-voter-is-one-life.md). What is called open below was so at the time: [the known issues](../../../docs/known-issues.md) have what is open today.

# Former members of the MetaStore brought back the store that they had

## How it showed
By reading, and then in the simulation, on each of 20 seeds. Two members were replaced while they were down, and two more later. One of those had its disk put back, and the cluster became healthy.
Any time later the other's was put back, and only these four ran. They elected a leader, and served the old registers. That is one rollback at a time, which is tolerated.

## Cause
The restart rule counts on a rollback being made up for by the time that all are healthy. But nobody feeds a node that is no member, so its old log stayed, and it forgot at a restart that it was outside.
By reading, e51ed8b does the same.

## Fix
**This tightens the rule of elections**, with no new message. A node that is no member already kept [a note](a2-grown-first-node.md#attacked) of the newest membership that it had heard of. That is now only ever a committed one.
It neither stands with a log whose newest membership is older than that, nor supports a candidate with one, which it finds out by a probe. When a leader enlists it, or an operator rebuilds the store on it, it keeps only what it has heard since its start.

## Tests
`former_members_do_not_bring_back_the_store_that_they_had` lost the write without the fix.

The model `old_members` came after the code. It has a cut-off leader's entries. An old log leads with `FormerMemberVotes`, `NoNote`, `OnlyCandidateJudges` and `LengthCounts`, which is the rule's first form.
A log with every committed entry is refused with `NoProbe` and `NoteOutlivesHistory`, which is the note's first form. Neither happens as designed (65,123 states), but for what is left below.

## Cost
One more call in an election, by a voter whose own log is older than its note.

## What is left
- A former member that runs an older build votes as before.
- **A lost write.** A node that is enlisted as it starts, before it has heard who the members are, has no note until it hears or is fed. If several former members are cut off in just that moment, the old case returns.
  `former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log` is expected to fail, in the model. It was not tried on the code. To keep the note instead is the dead end below.
- **A lost write.** A leader that is cut off may append a membership after its writes, as when a newcomer answers just then. That index can be past the note, so the old log looks new.
  `a_former_member_does_not_stand_with_a_membership_that_was_never_committed` is expected to fail (9 of 10 seeds lost the write), and so is `former_members_elect_no_old_log_that_ends_with_a_membership` in the model.
  One mend was tried, in the model only: a node looks in its own log for the very entry that it noted. The old log was still elected, at a candidate whose note went back with its disk.
  Its voters would need the term of the noted membership, and no message has that. The term of the last leader that they heard of might do, but it would refuse some sound logs. That is one more rule of elections, and was not tried.
- **A dead end.** All members are put back, a former member runs on meanwhile, and the store is then moved to it. It has heard of the history that was given up since its start, so it keeps its note, and a restart does not help.
  `former_members_that_ran_while_a_history_was_given_up_vote_after_a_restart` is expected to fail (10 of 10 seeds). It could tell only by trusting the leader that feeds it, and a deposed leader looks the same for a moment.
  By reading, a rebuilding after their restart ends it. That was run only with nodes that had never been members.
- No note is kept of a store that has shrunk to one member, and the write was lost on 10 of 10 seeds. By reading, the controller never shrinks it, and no command does. `former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log` is expected to fail.
- **A lost write.** Nodes that ran on while all members were put back, and then joined, believe in the members that they had heard of. So they keep no note when they are replaced.
  `former_members_that_had_outlasted_a_history_elect_no_old_log` is expected to fail.
- **No leader until a restart.** If the store is moved to such nodes, they do not stand, since a view only moves forward. They also tell others of the members that they believe in.
  `nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart` is expected to fail. A view has the index of its membership and not its term, so nothing in it says which history it is of.
  To stand in spite of the view would change the rule of elections, and was not built.

## A mend that was built and left out
Each lost write above needs a former member that still answers to the ID that the old membership has. In bb88ae45 a removed member *leaves*: its node draws a new ID, as it would on an empty disk, and keeps its log.
No poll or election of an old log then gets an answer from it. It first asks a voter, with the usual probe, whether its removal is committed. It is not healthy until it has left, and it leaves again after each restart.

**It is not in the product.** It has no new message or format. But it changes who answers polls and elections, and what a node does after each removal and restart. That is a change of protocol, and none could be begun so near the release.
To revert the commit "Take the leaving of removed members out" brings it back, with its tests and documents.

- **What it closed.** All four ways to lose a write, and the dead end: their six tests passed, and so did the model (19,241 states). It did nothing for an older build, or for the wait until a restart.
- **What it cost.** A removed node was unhealthy for a second. If it became a member again, a copy of its disk from its earlier time counted no more than an empty one. In the random scene [below](#attacked), 12 of 60 seeds of its first form ended in a wait, where 4 did without it.
  With five members none of 160 did, and no seed lost a write. It also gave a member that was removed and added again a new ID, which a view of a lost history does not have. Two tests failed for that, until it waited a second before it left.
- **Nobody else attacked it**, and it never ran on real processes.

No smaller mend was found. A former member can be kept out only if it stops answering, or judges logs otherwise, and either is such a change.
To set its log aside is the same change and a worse one, by reading: a first node that went back would take former members for nodes that never knew of the growth, and `recover` may find no other log.

## Attacked
Another reviewer **broke it twice**. First, the note outlived its history, as when only the members were put back, or a second recovery leapt less far than the first. A store that was then moved to such nodes had no leader for good.
That is why the note is dropped: `nodes_that_heard_of_a_history_which_was_given_up_can_become_members` and `members_that_a_lost_history_had_replaced_vote_in_a_rebuilt_store` failed without that.
On eight real processes, the five members were put back and three of them then drained. The cluster stayed down before that mend. After it, with notes that 0554a2cf had written, it served.

Second, the rule went by a log's length. A leader that is cut off in mid-write has a long log that lacks its removal, and former members elected that one. So it now goes by the newest membership.
`a_former_member_does_not_stand_with_a_log_that_is_long_but_old` lost the write before. Only the model has a long log at a candidate that has no note.
The note does not use the term that it heard of, since that leader may have committed nothing.

Also run: 300 seeds of a scene that is not kept, with 14 rounds each of moves to and from former members, deaths, reboots, single rollbacks, and recoveries with clocks ten years off.
No write was lost. On 10 a restarted member waited for another, and on the same 10 without this rule. That was before the second mend, and 120 seeds were run after it.
Only read: e51ed8b writes no note. One of 0554a2cf may name a membership that was never committed, and is dropped like any other.

A third reviewer read those two mends, put them into the model, and **broke both**, as [above](#what-is-left). It ran the model and the MetaStore's own simulated tests, and no whole nodes or real processes.
The dead end also struck nodes that had never been members, on 10 of 10 seeds. Without the rule a restart of all had ended it, and with the rule it took a rebuilding.
That is mended: no earlier membership has a node that is enlisted while empty, so it forgets all that it has heard. `new_members_that_ran_while_a_history_was_given_up_vote_after_a_restart` failed without that.
The model has no such node. A fourth reviewer only read this mend, and found nothing: a node that already has a member forgets no more than before, and a later membership is still noted. Until such nodes restart, the store that was moved to them still has no leader, since they believe in the members that they heard of.

A fifth ran that mend, and **broke it**. Nodes that had run on while all members were put back became members, and were later replaced while cut off. They kept no note, and the write was lost on 20 of 20 seeds.
Without the mend one seed kept the write, and on the next the change of members never ended. The write was kept on 20 seeds each if those nodes were down when they were replaced, or if no history had been given up.
