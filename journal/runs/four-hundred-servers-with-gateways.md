# 400 servers with gateways

*2027-01-10.* This follows [Where the time goes on 400 servers](where-the-time-goes-on-400-servers.md), which missed the goals for latency, stalls and failures.
Gateways, node-wide read rounds, the stores' budget, even placement and the new rule for spreading reads have come since, and none has run at this size.

## The question
**Do 400 servers now carry 2,000,000 reads and 250,000 writes a second at Zipf 0.99, a tenth of it through 60,000 ZooKeeper sessions at gateways,
while 5% of them and then a zone are lost and return? Where does their time go, and what breaks on the way to twice that load?**

One machine cannot say. On its 32 cores, 400 processes do about 20,000 calls a second, and it has no network, no disks of their own and no zones.
Nor can a smaller cluster: the hottest key's load, the namespace's, and the number of shards that fail over at once all grow with the size.
