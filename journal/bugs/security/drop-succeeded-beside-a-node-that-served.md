# `instance drop` succeeded while a node could still serve the instance

Found by its author, by the table-driven test that the customer asked for.

## How it showed
`every_way_to_lose_a_right` takes certificates, tokens and SASL, over gRPC, JSON and ZooKeeper's protocol, at a replica and at a relay, against seven ways to lose a right.
With every node up, no right outlived its command, and no refused write had changed anything. With one node paused, every command failed but this one.

## Cause
A node that cannot hear the MetaStore keeps its grants and its instances. The other commands therefore fail unless every node confirms. The drop only printed a warning.

## Fix
With TLS or passwords the drop fails too, and says that it is saved. Without either nobody has a right to lose, and it warns as before.

By reading, a gRPC or HTTP connection took one more turn before it looked whether its client had lost a right. It now looks first. That takes a thread that stands still for a whole command, and no test shows it.

## Wrong guesses
- *A repeated command succeeds, since it has nothing left to take away.* It is refused, or waits for every node again.
- *A part of the cluster that has a shard and no MetaStore serves a client whose command has succeeded.* It keeps the old grants, but the command fails and names it.

## Cost
A script that drops an instance while a node is down sees a failure, if the cluster has TLS or passwords.

## Tests
The script. `a_cluster_that_has_stored_oversized_users_and_roles_starts_and_goes_by_them` opens a folder whose users a3b352b3 wrote. It found nothing.
