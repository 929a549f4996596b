# A different write under a used request ID takes effect on another shard (open)

Found by the customer's list: `request_id_reused_on_other_shard`, which is expected to fail. It takes a client's mistake. A retry of the same write still takes effect once.

## Cause
Each shard knows only the IDs that it has applied.

## Why it is open
The refusal cannot be had together with the promise that a healthy shard serves while others, or the MetaStore, are down.
Take two shards on different nodes, with the network cut between them, and a client that reaches both. It sends each a write under one ID.
Each shard sees just what it would if the other write had never been sent, and must then serve its own.

## Options not taken
- *A home shard for each session, which first notes each ID.* Every write takes two commits, and one shard's outage stops writes to all.
- *A session for each shard.* Clients would have to know the shards, so every program that follows the guide would break.
- *A memory of IDs at the node that takes the call.* It would pass the script, which calls one node, and fail through any other.
