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

## What is left
The bug is rarer, and still open. Its script passed once with 404 transactions, and then failed with 1 of 931.

The likely cause, from reading: the function's own check of absence is a premise too. If the parts were reordered, so that it comes first, the library's check is rejected, the confirmation finds the function's check rejected as well, and that is the answer.
The coordinator cannot choose rightly between two failed checks that look alike. The request must say which checks are reads, and only those must be premises. That changes the protocol and all four clients.

## Test
`transaction_fails_own_check_on_state_that_never_was`, among the open bugs.
