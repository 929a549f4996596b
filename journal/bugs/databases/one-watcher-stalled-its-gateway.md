# One watcher's events stopped all calls at its gateway

Found by an independent tester (a model): `zk_one_watcher_stalls_gateways_calls`.

## How it showed
At 16 Mbit/s, a recursive watch on 8 MB of changes a second kept another client's `exists` waiting for up to 40 s.

## Cause
A reply must follow every notice that it may show, so notices take no turns. Each batch held what had come while the last was sent, and so was four times as large.

## Fix
The window measures what the link carries. Once the waiting notices are more than 0.4 s of that, and more than 1 MB, and still grow, the replica samples them, and gives up the heaviest lasting topics until those account for half.
It says so in the batch, and the gateway hangs up on their watchers, who keep their sessions.

The gateway could not choose them itself. It sees a batch only when the next, larger one has been sealed.

The script's other client now waits 1.1 to 1.9 s, in six runs. With 0.7 s in place of 0.4 it waited up to 2.5.

## What is left
One burst of changes is still sent whole, so others wait for as long as the link takes for it. A gateway of 0.8.0 is sent everything, as before.

## Tests
The script, and `a_watcher_that_outruns_the_link_is_hung_up_on_and_others_keep_their_watches`.
