# A client with one seed left its living cluster

**Found by** an independent tester (a model), in [the fix for old routes](old-route-into-another-cluster.md), before its release.

## How it showed
A client was given one node. That node was removed, and its machine ran a staging cluster. The client read staging's rows and wrote there, though the other nodes of its routes were well.

## Cause
It took a new ID from most of its seeds, and one is most of one. Nothing asked whether the old cluster was gone.

## Fix
Once the seeds agree, the client asks each node that it knows under the old ID, one at a time and in the background. It takes the new ID only if none answers.
If one does, the two clusters have run side by side, so that ID is never taken. Otherwise the next outage of its own cluster would lead the client away after all.
The first version heard only the refusals that calls met. Go and Java avoid a seed that was dead, so they first met staging during such an outage, and followed it. Now the refusal of a link's ping counts too.

| other rule | why not |
| --- | --- |
| count the routes' nodes in the majority | A restore onto fewer nodes would never be followed. |
| wait until calls have failed for a while | Calls need not try every node, and an idle client has no recent success to show. |

A restore is followed up to three seconds later for each old address that is silent. A client must be restarted if a node of the old cluster still ran when it met the restored one.

## What is left
A client that reaches no other node of its cluster when its seeds first refuse it cannot tell that from a restore. The client of bare logs knows other nodes only if one has sent it on to the log's hosts.

## Tests
`lone_seed_leads_client_into_other_cluster` and `lone_seed_leads_client_to_restored_cluster` for Go, Python and Java, and `base/cluster-name/tests/following.rs` for the rule that Rust's two clients share.
