# A stopping relay's GOAWAY overtook its answers

**Found by** the customer's copy of `etcd_relay_drops_answers_on_sigterm`, whose client gives up at any GOAWAY. It lost 6 and 12 of 16 answers.
We first took that for a flake, and then for [a slow commit](stopping-relay-outran-a-slow-commit.md), since our own copy's client reads on.

A draining connection now refuses new calls as unavailable, and sends GOAWAY once its open calls are answered, or after 500 ms.

So a client may see a few refusals before it moves, as it does at a stopping replica. Each gRPC call checks once whether its connection is draining.

Half of the clients in our copy of the script now give up at GOAWAY too.
