# A core that was given up hid a move to another machine

## How it showed
By reading [D6](bug-d6-sealing-out-took-a-vote.md)'s `give_up` against the model, and then in the simulation. Two of five are sealed out, or one of three. One of the
core moves to another machine, and writes are acknowledged. The rest of the core lose their disks, and it goes back to the disk that it left on the first machine.
The store went on unasked, without those writes.

## Cause
It had rejoined through the core alone, so the others kept their old [tokens](restarting-beside-the-dead.md#the-proof) for it. They cannot confirm a proof while the
membership names that core. But a member that was still polling took the core out of its log, and then they could. The model lets a member give up the core only once it
takes part, and never lets that count for a proof.

## Fix
- One of the core gives it up only after it has been admitted.
- Whoever gives it up draws new tokens for its members, since its log no longer shows that they could have rejoined unseen.

## Tests
`the_last_of_the_core_does_not_give_it_up_on_a_disk_that_it_left_behind` lost the write, and
`a_member_that_gives_up_the_core_confirms_no_proof_from_within_it` still did with only the first part of the fix.

`two_disks_of_the_core_may_be_lost_while_the_other_two_members_are_killed` restarted the third in half of its runs, and so asked for the unsafe step. All its runs now
leave it running. That half is `an_operator_loses_nothing_if_the_last_of_the_core_was_only_killed`, and the test below.

## Cost
If the last of the core is killed after the others' disks are lost, and before those that were sealed out are back, the store waits for `stratum recover`. A reboot there
always did, and so did e51ed8b once it had sealed a member out. No rule can have both: every disk and machine that is left holds just what it would after such a move.
`the_last_of_the_core_may_be_killed_as_the_others_lose_their_disks` shows the wait, and is expected to fail.

## What is left
Both are reasoned, and not seen. The model was not changed, and has not been searched with a move and two lost disks.

- The one that moved may give up the core on its second machine, and lead. It has the others change their tokens as soon as they answer, some round trips before that.
  A write can still be lost if those requests are lost, and it goes back to the first machine when they have only a part of its log.
- After `stratum recover` without two of the core, those two may return while the third goes back to before it. They are then the whole core, and go on with the old
  store until another member answers.

## Attacked
Only by its author so far. A temporary variant of `no_write_is_forgotten_while_the_quorums_shift` moved a member before or after the narrowing, wiped the rest of its
side, and put it back before or just after the core was given up. 400 seeds passed, with 96 cores given up. That variant was not run without the fix.
