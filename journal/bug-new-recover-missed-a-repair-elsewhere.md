# `recover` believed an intact server that had been repaired on another machine

## How it showed
By reading 13931b6, which caused it, and then in the simulation. An entry was on two servers. A third moved to another machine, and a seal repaired it there to make a majority. It then
went back to the first machine, with the disk that it had left, and the two lost theirs. The three that were left were proven intact, and agreed on an end without the entry.
`recover` [was sure of it](bug-new-recover-loses-a-moved-log.md), moved the later entries down, and said nothing.

## Cause
The proof covers what was acknowledged on that machine. That is enough for a seal, which must find only what the recorded boots committed. But `recover` must find what an earlier seal
kept, and any boot may take a repair.

## Fix
A server that has restarted is believed in two cases. The boot that the map names was its last, and had records of a later segment, so it was still running when the end was chosen. Or it
is intact and has records of a later segment, and the ended one is not trimmed away: then it has heard of the end, and is taken to have copied what it lacked.

## Tests
`recover_does_not_take_a_segments_end_from_a_server_that_was_repaired_elsewhere` failed without the fix on each of eight seeds, and passes on 32.

## Cost
[Three of five](bug-new-recover-loses-a-moved-log.md#three-of-five) are no longer believed if one of them has nothing of a later segment. Nor if one has restarted twice, and the ended segment is trimmed.

## Attacked
Its author ran [random scenes](bug-new-recover-loses-a-moved-log.md#attacked) on it. The second case takes for granted that the copying was done. For it to fail, the two that held
the entry must be lost just as all the other three return. Another helper ran that, and **broke it**: [the case is open](bug-new-recover-loses-a-moved-log.md#sure-of-a-wrong-end).
