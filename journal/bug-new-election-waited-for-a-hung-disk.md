# New: an election waited for a disk that had just begun to hang

## How it showed
Seed 91000048 of `log-relayed`. The disk of the MetaStore's leader failed, and another node's began to hang at the same moment. The three
sound nodes had no leader for over 2 s, so a seal could not be recorded, and a read was refused. No answer was wrong.

## Cause
A candidate may ask for votes only where it fetched a [stamp](meta-store-restart-rule.md) before its ballot began, and it stopped at a bare
majority. A member whose disk hangs gives its stamp like any other until a write has shown that. Its vote then never came, and the third
sound member could not be asked. In that seed it was left out because its disk had been slow a moment before. To answer last is enough.

## Fix
With a majority in hand, a candidate waits for the other stamps as long again as that took, but between 2 and 20 ms. It asks all its
supporters for their votes, and still waits only for the bare majority. The rule for stamps is the same, and the model has always let every
member vote.

## Tests
`an_election_does_not_wait_for_a_disk_that_hangs_as_the_leader_dies`. Its first half was seen to fail without the fix, and its second
with only the wait. The seed passes.

## Cost
An election takes up to 20 ms longer, until the last member that is not known to be down has answered. If the sound one is slower than
that, the bid still has to run out.
