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

The model `old_members` came after the code. It breaks with `FormerMemberVotes` and with `NoNote`. No log is refused that has every committed entry (619,586 states).

## Cost
One more call in an election, by a voter whose own log is older than its note.

## What is left
- A former member that runs an older build votes as before.
- A node that is enlisted as it starts, before it has heard who the members are, has no note until it hears or is fed. If several former members are cut off in just that moment, the old case returns.
  The model shows that as `EnlistedIsNotFed`. It was not tried on the code.

## Attacked
Another helper **broke it twice**. First, the note outlived its history, as when only the members were put back, or a second recovery leapt less far than the first. A store that was then moved to such nodes had no leader for good. The model has no such history.
That is why the note is dropped: `nodes_that_heard_of_a_history_which_was_given_up_can_become_members` and `members_that_a_lost_history_had_replaced_vote_in_a_rebuilt_store` failed without that.
On eight real processes, the five members were put back and three of them then drained. The cluster stayed down before that mend. After it, with notes that 0554a2cf had written, it served.

Second, the rule went by a log's length. A leader that is cut off in mid-write has a long log that lacks its removal, and former members elected that one. So it now goes by the newest membership.
`a_former_member_does_not_stand_with_a_log_that_is_long_but_old` lost the write before. No test has a long log at a candidate that has no note.
The model is as it was: in it, a log is the longest only if it has the entry. The note does not use the term that it heard of, since that leader may have committed nothing.

Also run: 300 seeds of a scene that is not kept, with 14 rounds each of moves to and from former members, deaths, reboots, single rollbacks, and recoveries with clocks ten years off.
No write was lost. On 10 a restarted member waited for another, and on the same 10 without this rule. That was before the second mend, and 120 seeds were run after it.
Only read: e51ed8b writes no note. One of 0554a2cf may name a membership that was never committed, and is dropped like any other.
