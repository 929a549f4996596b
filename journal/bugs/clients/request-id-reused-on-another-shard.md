# A different write under a used request ID took effect on another shard

Found by the customer's list. It takes a caller's mistake. It stayed open for several releases.

## Cause
Each shard knew only the IDs that it had applied.

## Why it stayed open
The refusal cannot be had together with the promise that a healthy shard serves while others are down.
Take two shards on different nodes, with the network cut between them, and a client that reaches both. It sends each a write under one ID.
Each shard sees just what it would if the other write had never been sent, and must then serve its own.

## Fix
That argument holds, but we had applied it to all writes. A library cannot make this mistake. So only an ID that the caller chose is
[claimed at one shard](../../decisions/platform/claiming-request-ids.md), and only those writes pay with a commit and with needing that shard.

## Test
`request_id_reused_on_other_shard`.
