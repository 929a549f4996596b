# Decisions: the three databases

- [The table store's keys and rows](table-keys-and-rows.md)
- [The table store's frontend, its client and its benchmark](table-door.md)
- [The table's change feed, indexes, expiry and drops](table-feed-and-indexes.md)
- [Listings, settings and drops on every shard, for any database](on-every-shard.md)
- [Conditions on values](conditions-on-values.md)
- [Global indexes](global-indexes.md)
- [Going back, and names used twice](going-back-and-names-used-twice.md)
- [JSON over HTTP, and the Python client](json-and-python.md)
- [The Java client](java-client.md)
- [The namespace in the store](the-namespace-in-the-store.md)
- [Ordering and watches in the namespace](ordering-and-watches-in-the-namespace.md) (replaced in part)
- [The key-value store](the-key-value-store.md)
- [Fencing a whole table](fencing-a-whole-table.md)
- [Users and passwords](users-and-passwords.md)
- [What existing clients ask besides data](existing-clients.md)
- [Moving in from etcd and ZooKeeper](imports.md)
- [Parked reads](parked-reads.md)
- [Paged lists in the key-value store](paged-lists.md)
- [A Go client, and one suite of faults for every client](go-client.md)
- [Storms and herds in the namespace](storms-and-herds.md)
- [Gateways for ZooKeeper's clients](gateways.md)
- [Gateways leave a slow replica](gateways-leave-a-slow-replica.md)
- [Gateways for etcd's clients](etcd-gateways.md)
- [Limits that sites raise, and other things that real programs need](what-sites-raise.md)
- [The gateway's stream takes over TCP's duties](the-streams-duties.md)
