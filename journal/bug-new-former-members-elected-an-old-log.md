# Former members of the MetaStore brought back the store that they had

## How it showed
By reading, and then in the simulation, on each of 20 seeds. Two members were replaced while they were down, and two more later. One of those had its disk put back, and the cluster became healthy.
Any time later the other's was put back, and only these four ran. They elected a leader, and served the old registers. That is one rollback at a time, which is tolerated.

## Cause
The restart rule counts on a rollback being made up for by the time that all are healthy. But nobody feeds a node that is no member, so its old log stayed, and it forgot at a restart that it was outside.
By reading, e51ed8b does the same.

## Fix
**This tightens the rule of elections**, with no new message. A node that is no member already kept [a note](bug-a2-grown-first-node.md#attacked) of the newest membership that it had heard of. That is now only ever a committed one.
It neither stands with a log whose newest membership is older than that, nor supports a candidate with one, which it finds out by a probe. When a leader enlists it, or an operator rebuilds the store on it, it keeps only what it has heard since its start.

## Tests
`former_members_do_not_bring_back_the_store_that_they_had` lost the write without the fix.

The model `old_members` came after the code. It has a cut-off leader's entries. An old log leads with `FormerMemberVotes`, `NoNote`, `OnlyCandidateJudges` and `LengthCounts`, which is the rule's first form.
A log with every committed entry is refused with `NoProbe` and `NoteOutlivesHistory`, which is the note's first form. Neither happens as designed (65,123 states), but for [five cases](#leaving).

## Cost
One more call in an election, by a voter whose own log is older than its note.

## Leaving
The note left four ways to lose a write, and a dead end:
- A node that is enlisted as it starts has no note until it hears or is fed. Several could be cut off just then.
- A leader that is cut off may append a membership after its writes. That index can be past the note, so the old log looks new. Only its term would tell, and no message has that.
- No note is kept of a store that has shrunk to one member.
- A node that believes in the members of a history that was given up notes no later ones.
- A former member that ran on while all members were put back kept its note for good. A store that was then moved to it had no leader, even after a restart.

All five need a former member that still answers to the ID that the old membership has. So a removed member now [leaves](../log/meta/src/member/leaving.rs): its node draws a new ID, as it would on an empty disk.
No old membership has that one, so no poll or election of an old log gets an answer from it. No message has changed, nor the file's format, nor anything in how polls, quorums and elections are counted.

- It asks a voter first, with the usual probe. That one's newest membership must be committed and have no member on this node, and its commit must be no earlier than this log's end. A view is not enough, since it may be of a lost history.
- It looks at its log again once Raft has stopped, in case a leader has just taken it back.
- The node is not healthy until it has left, or the leader has shown that it should stay. So a rollback of a former member is made up for by the time that all are healthy, as the restart rule assumes.
- It leaves again after each restart, since its file may be a copy from before the new ID was a member's.
- It keeps its log. To set that aside was weighed, and is not safe: a first node that went back would take former members for nodes that never knew of the growth. And `recover` may find no other log.
- It waits a second first. Without that, a member that was removed and added again at once had a new ID, and the two tests of nodes that ran while a history was given up failed, as [below](#what-is-left).

These failed without it: `a_former_member_does_not_stand_with_a_membership_that_was_never_committed`, `former_members_of_a_store_that_has_shrunk_to_one_elect_no_old_log`, `former_members_that_had_outlasted_a_history_elect_no_old_log`,
`former_members_that_ran_while_a_history_was_given_up_vote_after_a_restart` and `a_former_member_is_not_healthy_while_an_old_membership_could_count_on_it`. `the_store_can_be_rebuilt_from_the_logs_of_former_members` guards the log.
In the model (19,241 states), `former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log` and `former_members_elect_no_old_log_that_ends_with_a_membership` hold with it, and break without.
The note stays, for the time before a node has left. Only the model still shows that it works.

**Its cost.** A removed node is unhealthy for a second, and for a few after each restart, which also leaves three small files in `/dev/shm` until its machine reboots.
If it becomes a member again, a copy of its disk from its earlier time is another member's, and counts no more than an empty disk. In the random scene [below](#attacked), 12 of 60 seeds then ended in a wait, where 4 did without leaving.
The one that was read had three members, which all rebooted as one went back. With five members none of 60 did, and no seed lost a write.

## What is left
- A former member that runs an older build votes as before, unless it has left on this one.
- **No leader until a restart.** All members are put back, other nodes run on meanwhile, and the store is then moved to them. They believe in the members that they heard of, since a view only moves forward, and so they do not stand.
  They also tell others of those members. So if that history had replaced a member, or given it a new ID, the one that was put back takes itself for outside too.
  `nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart` is expected to fail. A view has the index of its membership and not its term, so nothing in it says which history it is of.
  To stand in spite of the view would change the rule of elections, and was not built.

## Attacked
Another helper **broke it twice**. First, the note outlived its history, as when only the members were put back, or a second recovery leapt less far than the first. A store that was then moved to such nodes had no leader for good.
That is why the note is dropped: `nodes_that_heard_of_a_history_which_was_given_up_can_become_members` and `members_that_a_lost_history_had_replaced_vote_in_a_rebuilt_store` failed without that.
On eight real processes, the five members were put back and three of them then drained. The cluster stayed down before that mend. After it, with notes that 0554a2cf had written, it served.

Second, the rule went by a log's length. A leader that is cut off in mid-write has a long log that lacks its removal, and former members elected that one. So it now goes by the newest membership.
`a_former_member_does_not_stand_with_a_log_that_is_long_but_old` lost the write before. Only the model has a long log at a candidate that has no note.
The note does not use the term that it heard of, since that leader may have committed nothing.

Also run: 300 seeds of a scene that is not kept, with 14 rounds each of moves to and from former members, deaths, reboots, single rollbacks, and recoveries with clocks ten years off.
No write was lost. On 10 a restarted member waited for another, and on the same 10 without this rule. That was before the second mend, and 120 seeds were run after it.
Only read: e51ed8b writes no note. One of 0554a2cf may name a membership that was never committed, and is dropped like any other.

A third helper read those two mends, put them into the model, and **broke both**, as [above](#leaving). It ran the model and the MetaStore's own simulated tests, and no whole nodes or real processes.
The dead end also struck nodes that had never been members, on 10 of 10 seeds. Without the rule a restart of all had ended it, and with the rule it took a rebuilding.
That is mended: no earlier membership has a node that is enlisted while empty, so it forgets all that it has heard. `new_members_that_ran_while_a_history_was_given_up_vote_after_a_restart` failed without that.
The model has no such node. A fourth helper only read this mend, and found nothing: a node that already has a member forgets no more than before, and a later membership is still noted. Until such nodes restart, the store that was moved to them still has no leader, since they believe in the members that they heard of.
