# A stopping relay swallowed requests

Found by CI, where `stopping_relay_swallows_requests` once reached its limit of 20. [The fix before](graceful-stop-dropped-answers.md) had made it.

## How it showed
A client that sent 100 writes a second through a stopping relay got no answer to about 10. On a3b352b3 it lost one.

## Cause
The relay stopped reading, and then guessed when the answers had come: three rounds and four pauses of 25 ms. All that time the connection looked healthy.

## Fix
The relay goes on copying, and asks its replica to drain its connections. The frontend finds that in the connection's permit. gRPC sends GOAWAY, ends etcd's streams and answers every call.
HTTP/1.1 closes after its answer. ZooKeeper begins no more writes, and hangs up once those that have begun are answered.

## Options not taken
- *Shorter pauses.* They trade swallowed requests for lost answers, and both depend on the machine's load.
- *A new name for the request.* Under the old one, a relay of e48733ea has its clients drained too.

## Cost
A relayed ZooKeeper write reads one more atomic value, and a relayed connection polls one more future when it wakes. A ZooKeeper client that pipelines still loses the requests
of one commit's time, which had no effect. A replica of an earlier release does not drain, so the relay serves on for 750 ms and then cuts what is in flight, as a3b352b3 did.

## Test
`stopping_relay_swallows_requests`, which was [replaced](../../replaced-checks/stopping-relay.md). An independent tester (a model) found that the guess
also lost answers to writes that a frontend held behind listings: `stopping_relay_drops_pipelined_answer`.
