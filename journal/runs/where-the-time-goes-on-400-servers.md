# Where the time goes on 400 servers

*2027-01-10.* This follows [Kestrel's whole load on 400 servers](four-hundred-servers.md), whose namespace had 40 replicas. It now has five, on nodes of their own.

## The question
**Do 400 servers carry 2,000,000 reads and 250,000 writes a second at Zipf 0.99, a tenth of it through 60,000 ZooKeeper sessions, while 5% of them and then a zone
are lost and return? Where does their time go, and what breaks on the way to twice that load?**

One machine cannot say. On its 32 cores, 400 processes do about 20,000 calls a second, and it has no network, no disks of their own and no zones.
A first, small cluster has 55 servers, with the namespace at its full size. It shows whether five machines can take 60,000 sessions' packets, and how fast rows load.
