# `recover` gave up trimmed entries that lay on another disk than the store

Found by the customer's list (K5), from [what an earlier fix left](former-replica-dropped-the-last-entries.md#what-is-left). It was shown in simulation.

## How it showed
One survivor had an old store. Another had lost its store, but had the trimmed entries that followed. The shard went on without their rows.

## Cause
A replica played trimmed entries only from its own disk. And a node with no store dropped them as it opened the log.

## Fix
During a recovery, a replica also asks the log's other servers. They answer only if the mark matches, as for their own replica.
A node that the map lists as a replica keeps its records though it has no store yet. The first half alone mended no seed.

## Cost
A new request, which a3b352b3 does not answer.

## Test
`recover_plays_trimmed_entries_from_another_nodes_disk`.

## What is left
Neither of these was tried, and neither has a test. A disk that is short of room drops trimmed records at once.
A serving parent's stale replica takes a snapshot, though its old store is a lost child's last copy.
