# `stopping_relay_swallows_requests` measured time

It allowed each client 20 writes without an answer, which is 200 ms. So it passed with [the bug](../bugs/cluster/stopping-relay-swallowed-requests.md), and could fail on a busy machine.

The etcd client must now get GOAWAY and lose no answer. ZooKeeper's protocol has no such notice, so any count of writes that cross the hang-up measures time. In its place the script demands that
the frontend hung up by itself, and that exactly the answered writes took effect.

That lost the bound on how long a hang-up may take, and the control. Both are back. Each client may again send 20 writes in vain, but they are counted from its last answer,
so a slow commit no longer counts. The control stops a node with a replica, and is spared only the checks of a drain, since that node sends no GOAWAY.

The scripts' gRPC client hung up at any GOAWAY, and so `etcd_relay_drops_answers_on_sigterm` lost answers that were on their way. It now follows RFC 9113, section 6.8:
it opens no more streams, and reads those that the node has taken. That script is unchanged.

That change hid [a bug for such clients](../bugs/cluster/goaway-overtook-answers.md). Since its fix a draining connection refuses new calls. So `stopping_relay_swallows_requests` takes a refusal
for an answer, and demands that exactly the confirmed etcd writes took effect.
Its stricter form is kept as `stopping_relay_refuses_calls`, which passes since [such calls are held instead](../bugs/cluster/stopping-relay-refused-calls.md).
