# A half-copied member passed for one that was put back

Found by the author of [the fix that caused it](partial-copy-counted-as-sound.md#cost), who took it for a cost. It is new in e48733ea.

## How it showed
Four members of five came back on old disks, while the fifth had been emptied and had copied only the start of the log. The store went on unasked, without its last writes. a3b352b3 waited.

## Cause
If every voter was seen to go back, an operator has put the cluster back, and it goes on. That fix gave a partial copy the same mark as an old one.

## Fix
The member's file keeps apart whether its machine saw it go back. A survey asks each marked member that, by a request of its own, and only a yes counts.

## Options not taken
- *A field in the survey's answer.* An older coordinator would drop the connection, and so take the member for silent.
- *Never go on unasked.* Whoever puts a whole cluster back on purpose would need `recover`.

## Cost
A member of an older build does not answer, so a cluster that is put back in the midst of an upgrade goes on only through an older coordinator.
An older build refuses the file of a member that went back and has not caught up.

## Tests
`a_partial_copy_among_old_disks_is_no_sign_that_all_were_put_back`. The model `losses` has the rule for any number of harmed disks, with both bugs as weakenings.
The earlier models stopped at a minority, and so could show neither.
