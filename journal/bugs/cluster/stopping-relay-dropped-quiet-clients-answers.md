# A stopping relay passed on writes just before it hung up

**Found by** an independent tester (a model). a3b352b3 has it too.

Of 600 etcd clients that each paused for most of a second between writes, about ten had a write applied with no answer at each SIGTERM.

## Cause
The relay passed requests on until the moment that it closed. A client that reads only while it awaits an answer does not see GOAWAY, and goes on sending.

## Fix
The relay passes on no request after 250 ms, and then waits 600 ms for answers. Our first fix only [made the deadline later](stopping-relay-cut-idle-clients.md), and ten stops still lost 32 answers.

## Cost
A client that ignores GOAWAY, or whose replica is too old to send it, waits 600 ms [or more](stopping-relay-outran-a-slow-commit.md) to learn that its last requests failed.

## Test
`stopping_relay_drops_quiet_clients_answers`.
