# Status invited a rollback during an outage

## How it showed
One node of a stopped cluster of format 8 started, and said that nodes could still go back to the last release.

## Cause
Status inferred a hold from nodes that were newer than the cluster's format. A node that has not heard the MetaStore takes that format to be the oldest.

## Fix
Status names a hold only if it has just read one from the MetaStore. In an outage it takes the format from the members' disks, as it does the nodes.

## Test
`status_invites_rollback_in_outage`. `held_upgrade` shows that a real hold is still named.
