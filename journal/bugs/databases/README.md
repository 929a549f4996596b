# Bugs: the three databases

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [B1: a ZooKeeper client believed in a session that had ended](b1-zookeeper-session-outlived-or-lost.md)
- [B3: `LeaseRevoke` named another write's revision](b3-revocation-named-another-revision.md)
- [B5: a watch went on from another cluster's cursor](b5-cursor-of-another-cluster.md)
- [B5: any cluster took a cursor of e51ed8b](b5-cursors-from-before-an-upgrade.md)
- [B5: a page went on in another table](b5-page-of-another-table.md)
- [B8: a recursive watch missed a deletion in silence](b8-forgotten-deletion-untold.md)
- [B11: values changed or matched in silence](b11-values-changed.md)
- [C5: one lease ID stopped large deletions, watches and compaction for good](c5-lease-took-the-deletions-timer.md)
- [C8: a malformed Txn swelled a hundredfold](c8-malformed-txn-swelled.md)
- [C11: leases took memory with no bound](c11-leases-filled-memory.md)
- [The stores' indexes took memory with no bound](c11-long-keys.md)
- [C12: each expiry passed millions of deleted entries](c12-expiry-tombstones.md)
- [D5: a large deletion never ended while keys were added after it](d5-deletion-never-ended.md)
- [D5: a crowd of recursive watches got no answer for a minute](d5-recursive-watch-storm.md)
- [D5: with 1,024 watches open, every other call hung](d5-stream-limit-hung-calls.md)
- [D5: a watcher waited in silence for room that never came](d5-watch-stuck-at-large-revision.md)
- [D5: each watcher that was behind read every key's history](d5-watchers-each-read-all-history.md)
- [E2: the longest writes and multis were rejected as too much work](e2-long-writes-and-multis.md)
- [E3: a watch died as too old, or could not resume](e3-watch-cannot-go-on.md)
- [E4: a watch on an unreadable node was accepted, and never fired](e4-exists-watch-never-fired.md)
- [E4: a ZooKeeper quota was accepted, and ignored](e4-quota-ignored.md)
- [A large etcd deletion is outrun by fast writers, and crawls over long keys](deletion-outrun-by-writers.md)
- [A ZooKeeper Connect that landed late took the session back](late-connect.md)
- [Ranges among long keys halt the home shard (mended in part)](ranges-among-long-keys.md)
- [After an upgrade, one small Txn among long keys halted the home shard](long-keys-after-an-upgrade.md)
- [An etcd watcher was evicted for ever at a revision that only just fitted](watch-page-charged-twice.md)
- [TTL nodes took memory with no bound](ttl-nodes-filled-memory.md)
- [A get or a scan waited for ever on a disk that hangs](table-read-hung.md)
- [A new index passes millions of deleted rows in one step](index-among-deleted-rows.md)
- [A watch passed millions of deleted keys on a thread that others need](watch-passed-tombstones.md)
- [One small etcd write could hold the home shard for seconds](write-passes-tombstones.md)
- [A ZooKeeper read on a disk that hangs waited for ever](zookeeper-read-hung.md)
- [etcd's client neither reported nor resumed watches that we ended](etcd-watches-ended-in-silence.md)
- [ClickHouse could not connect, 3.9's lasting watches went silent, and Curator lost its parents](zookeeper-clients-old-and-new.md)
- [A deletion looked like a put to a JSON watcher](json-deletion-looked-like-a-put.md)
- [The gateway refused Node's `fetch`, and base64 in several lines](gateway-refused-plain-clients.md)
- [A JSON watch was cut at a large revision, with no reason](json-watch-cut-in-silence.md)
- [A lease with long keys lost one in each step](lease-of-long-keys-lingered.md)
- [A large deletion's events came out of order](deletion-events-out-of-order.md)
- [An unknown comparison took another branch than in etcd](unknown-comparison.md)
- [A fenced write that took effect was told "this changed nothing"](fenced-retry-denied-elsewhere.md)
- [Lasting watches missed deletions, and heard of some that never were](lasting-watches-misled.md)
- [A create2 in a multi was answered without its Stat](create2-in-a-multi-had-no-stat.md)
- [A ZooKeeper client that read slowly lost its lock while it was being answered](slow-reader-lost-its-lock.md)
- [A lease had ended, and some of its keys were still read](half-ended-lease.md)
- [Clients that send a list of nodes as `:authority` were refused](odd-authority-refused.md)
- [Rows that expired together filled the disks](expiry-filled-disks.md)
- [A compaction kept the values that its own revision had deleted](compaction-kept-deleted-values.md)
- [Large deletions in a row held back earlier events](deletions-in-a-row-held-watchers.md)
- [An empty `:authority` was refused](empty-authority-refused.md)
- [A large lease's end cancelled or delayed watchers of other keys](large-revision-cost-every-watcher.md)
- [The end of a lease of long keys fills disks that are at their budget](lease-end-fills-disks.md)
- [A compaction ended an election's observer](observer-ended-by-compaction.md)
- [A session had ended, and some of its nodes were still read](half-ended-session.md)
- [A write met the nodes of a session that had ended](write-met-a-half-ended-session.md)
- [Overlapping ends of large sessions starved a read](session-ends-starved-reads.md)
- [Overlapping watches heard of one change twice in a reconnect](overlapping-watches-heard-twice.md)
- [The count of locks that full disks had taken outlived a restart](full-disks-count-outlived-a-restart.md)
- [A listing of 16 MB was refused as one of over 64 MB](large-listing-refused.md)
- [After a reconnect, a child's creation was told before its parent's](missed-changes-out-of-order.md)
- [A lasting watch was told of a deletion that never happened](watch-told-of-a-deletion-that-never-was.md)
- [Sessions that came back together were dropped](missed-events-overfilled-a-budget.md)
- [A valid multi failed among nodes of 2 KB](multi-among-small-nodes.md)
- [A pipelined read saw half of an ended session](pipelined-read-saw-half-a-session.md)
- [A read that waited for a session's end cost a watcher its connection](waiting-read-dropped-a-watcher.md)
- [A recursive watch's cold reads hold up a node's other ZooKeeper clients](cold-ancestors-delay-others.md)
- [A compaction ended the watchers that a large deletion was holding up](compaction-ended-watchers-that-a-deletion-held.md)
- [Nodes that were cut off held renewals until leases ran out](cut-off-nodes-held-renewals.md)
- [Three fixes to the namespace dropped clients who had no part in them](namespace-fixes-dropped-bystanders.md)
- [A node that was cut off ended etcd clients' watches for good](cut-off-node-ended-watches.md)
- [After a cut had healed, a distant node refused renewals](healed-node-refused-slow-renewals.md)
- [Rows that expired together in many tables filled the disks](expiry-of-many-tables-filled-disks.md)
- [An election's observer ended when its watch was cancelled](observer-ended-with-its-watch.md)
- [A leap of the shard's time put a row's expiry off for as long](leap-put-a-row-off.md)
- [A write that a feed had no room for was refused for good](refused-delete-stayed-refused.md)
- [A new expiry leader did not know whose pings a server could lose](new-expiry-leader-lost-a-ping.md)
- [A table's versions started over after a drop](versions-started-over-after-a-drop.md)
- [A cluster that was wiped and founded again kept its etcd ID](refounded-cluster-kept-its-etcd-id.md)
- [What a tester found in transactions](first-tries-at-transactions.md)
- [A notice was judged by the watches of a later time](notices-judged-by-later-watches.md)
- [A surge of reconnections crowded the replica that all gateways shared](surge-crowded-the-shared-replica.md)
- [A gateway that parted forgot renewals and credit](parting-gateway-forgot-renewals.md)
- [A replica that was cut off went on giving pongs](cut-off-replica-gave-pongs.md)
- [One client's large calls stalled a gateway, and ended others' sessions](one-client-filled-the-stream.md)
- [A gateway stayed with a replica that could not serve it](gateway-stayed-with-a-useless-replica.md)
- [A far gateway found no replica](far-gateway-found-no-replica.md)
- [A close behind large reads kept their memory for good](close-behind-large-reads-leaked.md)
- [One multi under long ACLs disconnected all of a gateway's clients](one-multi-broke-the-stream.md)
- [Two floods on a narrow link ended live leases](queues-passed-for-distance.md)
- [One watcher's events stopped all calls at its gateway](one-watcher-stalled-its-gateway.md)
- [A far gateway disconnected short sessions whenever its replica died](far-gateway-dropped-sessions-at-a-move.md)
- [A busy node kept its clients for seconds after it was cut off](busy-gateway-kept-clients-after-a-cut.md)
