# Bugs: the log

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [A1: writes after a failed sync reached no disk](a1-failed-sync.md)
- [A3, in the log: one failed read deleted entries](a3-log-read-error.md)
- [A5: a log on etcd left its earlier entries behind](a5-old-entries-left-behind.md)
- [A5: a log on etcd was trimmed on two stores' word](a5-trim-on-two-stores.md)
- [A6: two folders went back on running machines, and writes were lost](a6-known-rollbacks.md)
- [B7: a bare log's bounds were stale](b7-stale-bounds.md)
- [D3: a forgotten connection, and silent name servers](d3-idle-connections-and-silent-dns.md)
- [D3: a sequencer that got no large packets kept its place](d3-sequencer-gets-no-large-packets.md)
- [D3: a sequencer that lost its large packets kept its place](d3-sequencer-loses-large-packets.md)
- [D14: a log on etcd never read its backlog](d14-etcd-backlog.md)
- [D14: a log on etcd starved a distant node](d14-etcd-far-node.md)
- [A seal never ended while every disk was very slow](seal-never-ended-on-slow-disks.md)
- [A shard with a full chain could not be trimmed](full-chain-of-a-shard.md)
- [A node opened its logs on an old chain](stale-chain-at-start.md)
- [An untrimmed log gained an open file every four seconds](untrimmed-log-open-files.md)
- [A server that was down while its log moved kept the records for good](absent-server-kept-a-moved-log.md)
- [A seal below the trim point ended the node](seal-below-the-trim-point.md)
- [The trim point hid from a seal that a log's only disk had gone back](trim-hid-an-old-disk.md)
- [A former server with a new disk owed a moved log at every start](new-disk-owed-a-moved-log.md)
- [A log whose servers all went back past its trim point gave positions out again](all-servers-back-past-the-trim.md)
- [A sequencer with a wrong MTU stalled its shard for 10 s](wrong-mtu-stalled-for-ten-seconds.md)
- [A seal waited for a server that was up, and had damaged records](seal-awaited-a-damaged-server.md)
- [Every read was refused between nodes that were over 0.7 s apart](far-nodes-refused-all-reads.md)
- [A log whose servers all went back to before a seal gave positions out again](all-servers-back-before-a-trimmed-seal.md)
- [Large packets that were lost on the way to the sequencer stopped writes](large-packets-lost-on-the-way-in.md)
