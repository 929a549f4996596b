# Former members of the MetaStore brought back the store that they had

## How it showed
By reading, and then in the simulation, on each of 20 seeds. Two members were replaced while they were down, and two more later. One of those had its disk put back, and the cluster became healthy.
Any time later the other's was put back, and only these four ran. They elected a leader, and served the old registers. That is one rollback at a time, which is tolerated.

## Cause
The restart rule counts on a rollback being made up for by the time that all are healthy. But nobody feeds a node that is no member, so its old log stayed, and it forgot at a restart that it was outside.
By reading, e51ed8b does the same.

## Fix
**This tightens the rule of elections**, with no new message. A node that is no member already kept [a note](bug-a2-grown-first-node.md#attacked) of the newest membership that it had heard of. That is now only ever a committed one.
It neither stands with a log that ends before that entry, nor supports a candidate that does.

## Tests
`former_members_do_not_bring_back_the_store_that_they_had` lost the write without the fix.

The model `old_members` came after the code. It breaks with `FormerMemberVotes` and with `NoNote`. No log is refused that has every committed entry (3,222,077 states).

## Cost
If an operator puts the whole cluster back but for a node that is no member, that node's note is ahead of the store. Made a member, it supports nobody until the log has passed that entry. Put it back too, or empty it (reasoned, not run).

## What is left
A former member that runs an older build votes as before.

## Attacked
Only by its author's [random scenes](attacking-the-meta-store.md), which had not found the bug.
