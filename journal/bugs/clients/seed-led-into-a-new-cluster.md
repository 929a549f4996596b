# A client took a new cluster at its seed's address for a restore

**Found by** the author of [the clusters' IDs](old-route-into-another-cluster.md), who listed it as a known issue.

## Cause
A client follows a cluster that most of its seeds name, if none of its own nodes answers. Every cluster named itself.

## Fix
Only a cluster that a restore has founded names itself in a refusal. Any other gives an empty ID, as a blank node does, so no client had to change.

## Cost
A client no longer follows a cluster that was wiped and founded anew. It is refused until it is restarted.

## What is left
A restored cluster is still followed. To name only the cluster that it came from would exclude the copy of a third, but backups do not keep that ID. For a copy of the client's own there is no fix:
- *Run A.* Its cluster is lost, and is restored at the same addresses. The client must follow.
- *Run B.* Its cluster is out of its reach, and a copy for staging is restored at its seeds' addresses.

The commands and the messages are the same. Only an operator's word could tell them apart, which would be a new option of `restore`. A client of 0.8.0 names no cluster, so no node can refuse it.

## Tests
`client_follows_its_seed_into_new_cluster`. `client_follows_its_seed_into_restored_copy` is expected to fail.
