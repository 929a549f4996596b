# A move that was taken back left its order valid

Found by an independent tester (a model), by reading. Eight runs on real processes did not show it, and the simulation did.

## How it showed
A node was paused as it was told to move a log. The move was taken back, and that succeeded. The node woke, and put the log on the other servers until the controller noticed.

## Cause
An order is void once its segment has ended. The log had not left yet, so the move back sealed nothing.

## Fix
A mover that follows another seals the log even where it is. That goes for a move that replaces one, and for each that a new controller finds under way.

## Options not taken
- *Let the node check the record before it obeys.* It can be paused after that check.
- *Seal in every move.* Clients would feel each change of replicas.

## Cost
One more seal in those two cases.

## Not a bug
A node that is paused between its own retries of an operator's switch carries it out late. So does one that is paused before it reads the request.
That command has had no answer, so it may still take effect.

## Test
`a_move_that_is_taken_back_leaves_no_valid_order`.
