# A stopping relay refused calls before its GOAWAY

**Found by** an independent tester (a model). [The fix before](goaway-overtook-answers.md) had made it.

## How it showed
A busy etcd client had about two puts refused. With a `Lock` waiting on its connection, 23 were, and one got no answer.

## Cause
Some clients give up their open calls at GOAWAY, so it waited for those, and new ones were refused meanwhile. A waiting `Lock` made that last 500 ms, and the relay passed nothing on after 250 ms.

## Fix
No call runs while GOAWAY is on its way. One that comes during the drain is held until the client has answered a ping that follows GOAWAY. A client that reads on then gets its answer.
One that gives up never answers the ping, so its held calls have no effect. A call that is held for 750 ms is refused.

A `Lock` or `Campaign` that waits for another contender ends at the drain, as if it had timed out. A relay passes bytes on for 750 ms to a frontend that drains.

## Cost
A held call waits for the open ones, and for two round trips. A client that sends calls but ignores GOAWAY may hold a stop up for 500 ms longer, within the same 3 s.

## Tests
`stopping_relay_refuses_calls`, `waiting_lock_holds_back_goaway`, and for clients that give up, `etcd_relay_drops_answers_on_sigterm`.
