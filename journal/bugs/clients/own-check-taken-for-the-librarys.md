# A function's own check failed in a state that never was

**Found by** an independent tester (a model), in [the fix for absent rows](transaction-failed-on-stale-reads.md), before its release.

## How it showed
A function read that a claim was absent, and wrote with a bare `Check` that its host was absent too. The two always came and went together, yet `transaction` raised `ConditionFailed` within seconds.

## Cause
To save two commits, the coordinator did not confirm the rejection of a bare check of a version. It took that for the library's check of a read, which only makes the function run again.
But a function can send the same check, and the library passes that failure on. Nothing in the request tells the two apart.

## A part of a fix
The shortcut, `Database::is_stale`, is deleted, and every rejection of a later part is confirmed.
So a conflict in a later part costs up to two more commits, if another part checks for absence. That was not timed.

## The rest
The bug was then rarer. Its script passed once with 404 transactions, and then failed with 1 of 931.

The function's own check of absence is a premise too. If the library's check is rejected, and the confirmation finds the function's rejected as well, that is the answer.
The coordinator cannot choose rightly between two failed checks that look alike. I first thought that the request must say which are reads. That would change the protocol, and a job that nodes of 0.8.0 decode.

But only one answer can be wrong: a bare check of absence that has met a row. So the client confirms that itself. Its second check of the reads now also gets that row, and the failure counts only if the row is there at that instant.
That was [rejected for failures in general](transaction-failed-on-stale-reads.md#rows-that-are-absent), since a busy row never keeps its version. Here it need only exist. It costs no further call. Clients of 0.8.0 keep the bug.

## Tests
`transaction_fails_own_check_on_state_that_never_was`, and a story in `transactions.txt` for all four clients.
