# A second process with a node's ID took its own pause for the first one's silence

## How it showed
In an attack on [D1's fix](bug-d1-start-storm.md), in the simulation. A process that was paused for 20 s while it asked whether its ID was in use
concluded that it was not. It would then have registered its own address in place of the running node's.

## Cause
The fix made dials longer, and so changed the wait from fifteen dials to 15 s on the clock.

## Fix
One dial counts for no more time than a dial may take.

## Test
`a_duplicate_does_not_take_its_own_pause_for_the_silence_of_the_first`, seen to fail without the fix.

## Cost
None.
