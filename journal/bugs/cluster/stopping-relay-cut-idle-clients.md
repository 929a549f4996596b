# A stopping relay cut idle etcd clients off with no GOAWAY

**Found by** reading [the fix before](stopping-relay-swallowed-requests.md). It was then reproduced on 19faeba8: one idle client was cut off in one run of five.

## Cause
The relay gave a frontend 750 ms to close, counted from the client's last request. For an idle client that time had passed, so the close raced the GOAWAY.

## Fix
The time counts from when the node begins to stop.

## Cost
An idle client that neither answers the ping after GOAWAY nor closes now holds the stop up for 850 ms. So does any client of a replica that does not drain.

## What was left
A replica of e48733ea or earlier cannot drain, so during an upgrade a stopping relay gives its clients no notice. That cannot be mended in the relay, which does not
know their protocols. [What it passes on is answered](stopping-relay-dropped-quiet-clients-answers.md), and later requests have no effect. `old_replica_cannot_drain_relay` shows it.

## Test
`stopping_relay_swallows_requests`, which now has 29 idle clients too.
