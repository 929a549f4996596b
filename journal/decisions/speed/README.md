# Decisions: speed and overload

- [Opening the log to clients, and measuring it](measuring-the-bare-log.md)
- [Buffering the store's writes, and caching hot rows](buffered-store-and-row-cache.md) (replaced in part)
- [Threads, pacing and follower reads](threads-and-pacing.md) (replaced)
- [Beats, fewer rounds and gentle compaction](beats-and-gentle-compaction.md) (replaced in part)
- [One leaseholder, several, or none](leases-against-barriers.md) (replaced in part)
- [Three replicas of the state against five](three-replicas-against-five.md)
- [Reading cold rows away from the frontend](cold-reads.md)
- [Overload, and large requests among small ones](overload.md) (replaced in part)
- [Admission: one memory budget for every frontend](admission.md) (replaced in part)
- [Handshakes and the HTTP port](handshakes.md)
- [Fair threads: a run queue for each client](fair-threads.md)
- [ZooKeeper on fair threads](zookeeper-on-fair-threads.md) (replaced in part)
- [What isolation cost](what-isolation-cost.md)
- [Control apart from clients, and clients on few threads](packed-threads.md) (replaced in part)
- [The tail at half a million operations a second](the-tail-at-half-a-million.md)
- [A packed write buffer](a-packed-write-buffer.md) (replaced)
- [ZooKeeper and etcd on the serving path](zookeeper-and-etcd-on-the-serving-path.md)
- [Catching up on separate machines](catching-up-on-separate-machines.md)
- [Relaying a flood](relaying-a-flood.md)
- [The cheaper way back into a flood](the-cheaper-way-back.md)
- [The read round](the-read-round.md) (replaced in part)
- [Read rounds belong to the node](read-rounds-of-the-node.md)
- [One loop for control, apply and clients](one-loop.md)
- [One table of rows, and an index of keys](one-table-of-rows.md)
- [Thrifty rounds](thrifty-rounds.md)
- [A budget of rounds for the whole node](rounds-of-the-node.md)
- [One scheduler for writes](one-scheduler-for-writes.md)
- [One fair queue](one-fair-queue.md)
- [The write round: one cadence, exact timers, and lazy followers](the-write-round.md)
- [Patient rounds](patient-rounds.md): the fixed cost of a shard, counted
- [The second parser of HTTP/2 stays](the-second-parser-stays.md)
- [Fewer rounds, and one write to a peer in a turn](fewer-rounds.md) (replaced in part)
- [Cheaper writes, flushes and compactions](cheaper-flushes-and-compactions.md)
- [Memory that is kept ready](memory-kept-ready.md)
- [Memory in a flood](memory-in-a-flood.md)
- [One run queue, and loops that come when they are needed](loops-on-demand.md) (replaced in part)
- [Where a read waits, and why woken loops lose](where-a-read-waits.md)
- [A pipelined get, from socket to reply](a-pipelined-get.md)
- [Reads stay at the sequencer](reads-stay-at-the-sequencer.md)
- [Calls that nothing batches](calls-that-nothing-batches.md)
- [Apply without allocation](apply-without-allocation.md)
- [A lone ZooKeeper request](a-lone-zookeeper-request.md)
- [Guiding the release build by a profile](guided-by-a-profile.md) (replaced)
- [What bounds a flood of writes](what-bounds-a-flood.md)
- [Cold rows of writes, scans among inserts, and runs of tombstones](cold-rows-and-scans.md)
- [Stores beyond memory](stores-beyond-memory.md): cold gets, flushes by bytes, and one budget
- [Large values stay with their keys](large-values-stay-with-their-keys.md)
- [Herds and floods](herds-and-floods.md): crowds of watchers, turns for ports, and pacing by lag
- [A profile-guided build](a-profile-guided-build.md)
- [Fewer loops, and honest gaps between read rounds](fewer-loops-and-honest-gaps.md)
- [A starved host](a-starved-host.md): no regression was found (replaced)
- [Loops on a shared host](loops-on-a-shared-host.md): stalls spread the work, and what failed for flushes
- [More polls, sliced apply, and a pace that knows its rate](polls-slices-and-the-pace.md), and what floods still miss
- [Writing behind apply](writing-behind-apply.md), and puts that are read in place
- [Lone ZooKeeper calls](connections-in-batches.md): one route through gateways, and batches of connections that gained nothing
- [What a ZooKeeper call costs](what-a-zookeeper-call-costs.md): prefetching in apply and at a gateway, and renewals in slices
- [The namespace in a surge of reconnections](the-namespace-in-a-surge.md): when a gateway stops sharing a replica
- [The namespace at 225,000 calls a second, and through a deploy](the-namespace-at-its-floor.md)
- [Tunings](tunings.md): what makes a write and a read cheap, and the thresholds of the controller and the gateways
