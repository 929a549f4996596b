# Decisions: what all databases share

- [One serving path, and forwarding over the peer network](forwarding.md)
- [What a newcomer had to know](keyspaces-and-the-prelude.md)
- [What a new database, layer and loglet had to change below the contract](flaws-in-the-platform.md)
- [One subscription core, and a change log for any database](one-subscription-core.md)
- [What a crowd of watchers costs](crowds-of-watchers.md)
- [A test kit that needs no model](test-kit.md)
- [Fencing](fencing.md) (replaced in part)
- [Transactions across shards](transactions.md)
- [A loglet on etcd](etcd-loglet.md)
- [Named instances](instances.md)
- [Every node takes ZooKeeper and etcd clients](relays.md) (replaced)
- [Claiming the request IDs that callers choose](claiming-request-ids.md)
