# One probe answered two questions, and one shard emptied the Service

Found by the customer's list. With one instance's log down, all five pods turned unready, though each served every other database.

## Cause
`/healthz` says whether the next node may be stopped, and the manifest also took it for whether this one may have clients.

## Fix
`/readyz` answers the second, from the same `Readiness`: a node may have clients while it serves any of its shards. Kubernetes has one notion of ready for both the Service and a rolling update.
So `/healthz` became the startup probe, which a new pod must pass once. To publish unready pods would have been simpler, but sends clients to pods that are stopping or cut off.

## Cost
A pod that falls behind later no longer holds up an update or an eviction. A pod that restarts during a shard's outage still gets no clients until that ends. No real Kubernetes was run.

## Test
`one_shard_empties_the_service`. Its stand-in for the kubelet now knows startup probes.
