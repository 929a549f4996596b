# A node's first client needed the MetaStore

Found by its author, when `restarted_relay_needs_meta_store` was given TLS.

## How it showed
With TLS and the MetaStore down, a node that had run all along refused every client but root, though the shard was healthy.

## Cause
A node read the grants only when they were first needed. One with no replica of the key-value store, and no client so far, had never read them.

## Fix
`stratum node` asks for them as it starts.

## Cost
One listing of the grants at each start with TLS. Without TLS that was done already.

## Test
`first_client_needs_meta_store`.
