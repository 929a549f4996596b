# An emptied member counted as sound once it had the start of the log

Found by reading, as a lead on the customer's list. It was shown in simulation, and not on real processes.

## How it showed
Three members of five had a write. One was emptied, and had received the leader's snapshot, but not the entries after it, when the other two lost power.
`resume` without those two was accepted, and the write was gone. It must refuse when the silent and the lost make a majority.

## Cause
The survey called a member lost if it had no log at all, or had been seen to go back.

## Fix
An empty disk is the oldest copy there is, so a member begins with the mark of one that went back. That mark ends once its log names its own ID,
which only a confirmed leader writes after all that was committed before. Files and messages are unchanged, so a coordinator of a3b352b3 heeds it too.

## Options not taken
- *A mark of its own.* a3b352b3 would refuse the file and the answer.
- *Report no log until it is whole.* `recover` would pass over what may be the best log.

## Cost
A member that a refounding has filled counts as lost until a leader has written to it. And if every voter has either gone back or is in the midst of such a copy,
that now passes for a whole cluster that was put back on purpose, and the store goes on unasked.

## Test
`an_emptied_member_counts_as_lost_while_it_has_only_the_start_of_the_log`. Its first two scenes showed nothing, since a leader enlists nobody
while the other two members are down or their disks hang. One of them must be back, and slow.
