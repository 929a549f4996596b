# Bugs that tests and simulations found

## By the simulations of the log and the MetaStore
None lost or reordered data. Seeds are those of the commit on which each was found.

- **Healthy too early, and then stuck for good** (`meta`, seeds 864, 2429, 2993 of 3,000). Two members
  came back empty and reported health once the *joint* membership was committed. All power was then
  lost. The outgoing half of that membership still named the two wiped members, and its three
  survivors had all restarted, so they waited for a fourth that no longer existed. Now no node is
  healthy while the committed membership is joint.
- **A floor that no election could reach** (`meta`, seed 1440). A restarted member with an old
  membership polled a node that had since become a learner, and that alone held the dead leader's
  last, uncommitted entries. Its log became the floor. A learner cannot stand, so four live voters of
  five stayed leaderless. Now only logs that can lead set the floor. That this is safe is reasoned,
  and passes the seeds; the model has no membership changes. Our first two tries at a test for it
  passed without the fix: unless every member restarts, fresher news stops the learner being polled.
- **A removed member never heard that it was out** (`log`, seed 18), and stayed unhealthy. News of
  the membership that fell between two long polls was lost. The MetaStore's own tests led to the fix
  in the same minutes, so we inferred this cause from the code and did not confirm it on that seed.
- **A refusal with a majority up** (`log`, seed 921). A node that only watched a log server, and so
  pinged it once a second, still took it for down 0.75 s after its return. Two more went down, and it
  refused a barrier. Now each new loss prompts a fresh look at the nodes lost earlier. We first blamed
  a dropped ping, and wrote a test for that, which passed.

The peer network's first bugs are in [peer-network](../decisions/log/peer-network.md).

## By `stratum-lab chaos`, on real processes
None broke a promise about data.

- **A move gave up at half a second's silence** (`meta-store-down`, on a starved machine). It took the first failed
  order to a node that seemed down as final. That node was up again 0.13 s later. It now waits out 10 s of silence.
- **Status named everybody** (`majority-loss`). With two dead and a third restarted, it said that "none of" all five
  could reach a leader, in a new random order each time. Our test passed, since the nodes awaited were among the five;
  we saw it by reading the refusals. It now names the silent members, and the test insists on exactly those.
- **Refusals stopped for two seconds in the middle of an outage** (`majority-loss`, full rate). When a third server
  returned, the log went from "out of reach" to "being replaced", and took writes again until a MetaStore call timed
  out. The time out of reach now counts against the callers' patience: the first refusal came in 0.0 s, down from 2.0.

## By the simulation of the whole stack
None gave a client a wrong answer. See [whole-stack-simulation](../decisions/testing/whole-stack-simulation.md).

- **A lost reply stalled a snapshot for a minute** (seed 68, and 9 more of the first 3,200). A replica
  that had just restarted asked for a checkpoint, and heard nothing until its 60 s limit. Replies
  travel on the callee's connection, which can break without the caller noticing, above all when it
  still leads to the caller's last life. An operator's order would have waited ten minutes. Now each
  pong says up to which request replies are in doubt, and those calls fail at once. We inferred the
  cause from the log and the code; after the fix, none of 8,000 seeds stalled.
- **A shard that left a node and soon came back never ran there again** (seeds 187, 480, 484 of 500).
  Something still held the old store, opening it again failed, and the node gave up until it was
  restarted. The simulation was blind to this at first, since a `MemoryStore` can be opened twice and
  RocksDB cannot. We suspected it while reading, and made the simulated store as strict. The node now
  tries again. We have not reproduced it on RocksDB itself.
- **Two audits waited for each other for ever** (seed 41516, after some 40,000 had passed). A replica
  digested one audit only once the trial of the last was over, and a trial waits for any replica that
  is still at work. A replica that had rebuilt met audits in another order than its peer, so each was
  "at work" on what the other awaited, and `verify` never answered again. We confirmed the cycle by
  logging who waited for whom. Digests no longer wait for trials. The fix changes that
  seed's course, so a test of its own holds it.
- **Snapshots spread damage that no audit has found** (seed 1673). This is a limit, and is not fixed.
  A stray row was planted on one replica, two more copied it in snapshots during a move, and the six
  replicas stood three against three. They report that they differ, and none rebuilds. Three of five
  would outvote the sound ones. A whole digest before each loan would close this, at the price of
  every replica reading all of its state just when one is catching up.
- **Two gaps in the tests**, found by [planting traps](../decisions/testing/planted-traps.md): nothing showed that a replica
  ahead of its log stops, nor that an outage too short to unseat the judge grants a new timeout.
- **One in the simulation itself** (seeds 10746, 10787, 10788). Timed faults ran on past the end of
  the faults, and were then dropped with a node still paused or cut off.

## On separate machines
None broke a promise. See [catching up on separate machines](../decisions/speed/catching-up-on-separate-machines.md).

- **A returning node made itself the sequencer**, just when it had most to do. The first catch-up's p99
  rose from 67 to 1,217 ms, and status showed no leaseholder until it had caught up. A simulated test
  fails without the fix at its first seed: nothing had ever asked *who* the sequencer was.
- **A return moved the sequencer to whoever noticed it first.** We saw it when the donor that we killed
  turned out to be the sequencer, which we had put elsewhere.
- **A node that was fetching a snapshot could be chosen in a failover.** Inferred from 22 s of slow
  writes that ended with the next seal.
- **A snapshot was limited to one TCP connection**, which made a catch-up take 66 s.

## Found by reading
- **A scan of a whole table stopped after its first shard**, for a few minutes after it was written
  ([why](../decisions/databases/table-feed-and-indexes.md#wrong-guesses)). `any_node_scans_queries_and_watches` covers it.
- **A flood of gRPC or HTTP connections could take every file that a node may open.** Only the
  ZooKeeper port had a limit. The node's next flush or log file then failed, which takes it out until
  it is restarted, and one flood could do that to every node. Client ports now leave a share of the
  limit spare. `a_flood_of_connections_leaves_a_node_the_files_that_it_needs` fails without that.
- **A snapshot that took over five minutes never ended.** Its pin on the log lapsed, the trim passed
  it, and the replica was stranded again as soon as it was installed. An independent review found it,
  and wrote `a_transfer_that_outlasts_the_time_for_catching_up_still_ends`. A transfer now earns time,
  for up to an hour.
- **A move could say that it was done while a rival move had taken the log elsewhere**, if both had
  widened the shard to the same replicas. The same review found the interleaving. A move now reads
  the chain before and after it narrows. No test stages that race.

## A test that was wrong
`overload_is_shed_and_costs_no_session_no_failover_and_no_answer` failed once on a busy machine, and 12
times of 12 with six copies on two or four cores. It wanted a starved *client* to see a refusal within
its 4 s surge, and to have finished retrying 5 s later, so it timed the machine. It now repeats the surge
until both a node and the client have seen shedding, and counts the 5 s from when that client has gone.
Recovery on the same stream is held by `a_queue_that_stands_is_shed_and_every_call_is_answered_once`.

## Found by the last long run of log seeds
- **A move could lose acknowledged entries** (log seed 4101 at aaf66fb). A server told the old ones
  that it held the whole log while its copies were still only queued for a slow disk, since storage
  counts a queued record as held. The old servers freed theirs, the new one's disk filled up, and the
  entries were gone. It takes a move that leaves the lagging servers as the only keepers; the seed moved
  a log to one node. A server now waits for its writes before it says so, to its peers and to `/healthz`.
  `a_copy_that_has_not_reached_the_disk_frees_no_other` failed before the fix. An earlier 10,000 log
  seeds and 200,000 of the whole stack had passed, so a clean run of that size proves less than we felt.
- **A barrier was refused while a majority was up** (log seed 3654). An idle node still took a server
  for dead 100 ms after its restart, when two others died. It meant to look again, but only at its
  next tick. It now pings at once. That was not enough (seed 1455): a dial that began while the server had
  no power takes a second to fail. A node that is not a server now doubts an outage for 1.5 s.

## Known limits that were wrong answers, and were mended before more speed work
- **A snapshot spread damage** ([checksums](../decisions/replica/checksums.md#before-a-store-is-copied)).
- **A recursive watch missed old deletions in silence.** It is now told that the parent's children changed.
- **A server whose disk had just failed told a move that it held the log.** Found by reading; no test stages it.

## At a thousand nodes
- **A call to a node that nobody watched could wait out its whole limit** ([a thousand nodes](../decisions/cluster/a-thousand-nodes.md)).

## Found by CI
- **A slow snapshot never ended** (`upkeep` seed 7). If a chunk took over 10 s to write, the loan lapsed, and the
  transfer began again. The receiver now keeps asking its donor. Our first fix covered only the last chunk.
- **The test kit missed a count kept in memory, in one seed of four.** No replica had restarted from a flushed
  store. The kit's ending now makes one do so.
- **Tests raced for ports.** They asked for a free port, let go of it and listened again, and once another
  test was given the same in between. Each now draws a loopback address of its own.
- **The `flipped-bits` scenario assumed that the log had been trimmed** by the time it damaged a live store, and
  insisted on a snapshot. Once its restarts came so fast that nothing was, and the replica rightly replayed the
  log. It now waits for a trim first.

## In the key-value store
- **A revision that a client had seen was called "future"** (the Go client's STM, on three nodes). It reads at one
  node, and then serializably at that revision at the next, which had not applied it yet. Such a read now waits.
  With that read added, 16 of 32 seeds of the `kv` simulation fail without the fix.
- **Watches went silent when their replica moved away** ([the key-value store](../decisions/databases/the-key-value-store.md)).
- **A lock had two holders** (the audit, 6 times in 3 scenarios). A client gave up on a paused node, and got the lock
  from another with the same lease. The first node cleaned up "unless the key was put since", but its own put had
  landed last, so it deleted the holder's key. We had taken the order of the log for the order of the calls.
  Deleting only a key that the call itself made is safe, but a client that gives up twice then stays in line, with
  no fault at all, and blocks everybody. So a call that met a key may delete it too, if somebody is still ahead:
  then nobody can have won with it. `a_call_that_was_given_up_never_takes_the_lock_from_its_retry` tries every
  order of five steps, and failed before the fix. The same tests showed three more: a holder that asked again and
  gave up lost its lock, a waiter was told that its live lease had expired, and a late put that won for a caller
  who had gone kept the lock.

## Found by the audit of backups
- **Writes bore the time from before an outage.** A restarted replica counted on from its log's last time until it
  had read the calendars. So a restore held about 260 writes that were sent after its moment, and a TTL set then ran
  out early by the whole outage. Commands now wait for the first reading, and are refused after 3 s without one.
  Trusting the node's own calendar instead would let one wrong calendar fire every timer. The price: a replica that
  starts while most of its shard's replicas are down takes no writes, even if the log's servers are up.
  `no_command_gets_the_time_from_before_an_outage` failed before the fix.

## Found by fuzzing
- **An entry that named one layer twice hung the node.** The layer waited for its own lock, on the thread that runs
  every protocol. No client and no honest node writes such an entry. It now halts only that replica. The `entries`
  target of `no_decoder_is_fooled_or_brought_down` hung before the fix.

## Doubts that the table store's author left
Both are in [going back, and names used twice](../decisions/databases/going-back-and-names-used-twice.md).
- **A watch skipped changes after a restore or an accepted loss**, without a word, because versions are given out
  again. `a_watch_cannot_go_on_across_a_loss` and `indexes_expiry_and_the_feed_come_back_and_an_old_cursor_is_refused`.
- **A retry took effect a second time** in a new table of the same name, if its partition was now on another shard.
  `a_retry_does_not_land_in_a_new_table_of_the_same_name`.

## Where two features met, found by reading
- **`stratum recover` could empty half of a table.** The child of an unfinished split has no store, so it counted as
  down, and was recovered from its best store: an empty one. The split then sent it half of the routes, and the parent
  swept the only copies away. No disk had to be lost. A child is now recovered after its parent, which forks into it first.
- **A parent that went back to the middle of a finished split never trimmed again**, since the entry that releases its
  child was lost and nobody would send another. A replica that loads such a store now does.
  `a_split_that_is_caught_half_way_loses_no_rows_and_holds_no_log` covers both.
- **A write that took effect could be reported as fenced.** If its retry went to the parent of a split, which had seen a
  later token for another partition, the fencing layer refused it before the stack could say that it had moved.
  `a_shard_does_not_refuse_a_write_that_a_split_has_made_anothers` fails without the fix.
- **A writer under one key prefix could shut out all of a table's fenced writers**, with one high token. A lock's name
  now takes the same right as a key.
- **A small command that did much work silenced its whole node**, because the player chose its thread by the size of
  entries alone. Databases and layers now say which commands are heavy, and the entry's ticket carries that to every replica.

## Found by outside checks, later
*2027-01-01.* Twenty-eight ways to corrupt a cluster, mislead its operator or take it down. Each entry named here has the causes.

| what happened | entry |
| --- | --- |
| Another cluster's folder overwrote acknowledged rows. A wrong secret, and writes lost to two rollbacks, went unnoticed. | [identity](../decisions/log/identity-of-disks-and-nodes.md) |
| Restores missed tables and invented indexes, an import counted rows that were not there, and status said that dead shards served. | [restore](../decisions/cluster/restoring-tables-from-their-shards.md), [import](../decisions/cluster/resuming-an-import.md), [status](../decisions/cluster/serving-by-evidence.md) |
| A hung disk kept the lead, and a passing full disk needed a restart. One table could fill the disks for everyone. | [stalls](../decisions/cluster/nodes-that-make-no-progress.md), [healing](../decisions/cluster/healing-after-a-failed-write.md), [budget](../decisions/cluster/disk-budget.md) |
| Many snapshots at once never ended, and a split awaited a repair that awaited the split. | [snapshots](../decisions/replica/many-snapshots-at-once.md), [splits](../decisions/cluster/stalled-splits-and-slow-balancing.md) |
| With two nodes dead, the restart of a third was an outage. | [restarts](../decisions/log/restarting-beside-the-dead.md) |
| Small requests took hours or gigabytes. (Marking some commands as heavy, above, only moved them to another thread, and is gone.) | [bounded work](../decisions/replica/bounded-work.md), [admission](../decisions/speed/admission.md) |
| One client, or a wrong clock, had every new session refused. | [sessions](../decisions/replica/sessions-under-floods-and-wrong-clocks.md) |

Found on the way:
- A one-node cluster's folder would serve at another cluster's address, and `stratum recover` could mix two MetaStores.
- After `recover`, a table listed an index that never became ready. An import missed edits of its file, and a drop while it ran.
- A panic in apply ended the whole node. `stratum backup wait` returned at once after a wrong clock, and a restore to a true time
  then gave an older state without a word.
- Large replies, and the results of reads on other threads, escaped the memory budget. A reply that kept its request alive
  deadlocked under the HTTP/2 library's lock.
- A restarted MetaStore member gave up its proof when members with bad disks answered its survey and could not answer its fence.
- A snapshot never ended while the only other replica's disk hung: its donor waited for a second digest, from a replica that said for
  ever that it was at work. `upkeep` seed 2 found it once the simulation had hung disks.
- [The third audit](../searches/third-audit.md) found two new replies with too early a number: a large lease's revocation, and a ZooKeeper write
  that was refused as a connection's first. Its repeat found the second only half mended, and that `stratum backup wait` could name a moment in a split.
  A later run found a large lease's revocation refused after it had taken effect.
- Nodes that ran on with bad disks were [never sealed out](../decisions/log/sealing-out-bad-disks.md), so a third that lost power waited for them. An election
  stalled for seconds if it counted on one. A member that was only killed lost its proof if a peer died during its fence.
- The MetaStore's model found that a member with a proof could [answer another's fence and forget it](../decisions/log/restarting-beside-the-dead.md).
- On a small disk, RocksDB set 70 MB aside for each file, deletes freed no space, and a full minority never reopened.
- [A search for costly inputs](../searches/costly-inputs.md) found nineteen more kinds after all of the twenty-eight were mended.
- Our first yield in ZooKeeper's connections came before their output was charged, and 1,000 of them took 1.9 GB.
- 42 of 1,500 `tables` seeds did not replay: the jobs of a watch woke in a random order.
- In the simulator's own checks: it did not wait for delayed attempts to connect, `upkeep` raced with a split, and a frozen clock
  met a lease that had been left on.

## Once the simulator ran the serving path
- A replica that a snapshot brought to the end of an idle log kept the lag that it had before. Its node took it to be stuck, and it
  refused clients until the next entry came. `kv` seed 14 found it.
- Seeds [stopped replaying](../decisions/platform/test-kit.md#splits-watches-and-layers-2027-01-01), for two reasons.
- The key-value store gave `Served::watch` a key twice in one write, if a transaction wrote it twice. etcd's frontend refuses those.
- If the run that makes another cluster's disks failed, `stratum-sim` ended without a word, so trap 14-dedup-by-highest could not be seen caught.

## By reading the serving path
Two reviewers who wrote none of it found these. None was seen to happen.
- `stratum recover` could give a lost table's ID to a new one, which would then have shown its rows. Restore already left a gap.
- The end of an etcd lease could be reported while its batch was being applied, so a read after that still had its keys. Moving apply
  to another thread had opened this, and the simulator, in which a batch is one step, cannot see it.
- A ZooKeeper read counted the write ahead of it as its barrier, even if an outside layer had refused that before the log.
- A skipped change of settings was sent again, and would have halted the shard each time. A skipped chore ended a table's chores for good.
- Trimming a change log whose head a split's sweep had just deleted broke an assertion, on every replica.

## When the branches met
- **By the audit:** a node on the folder of a one-node cluster created tables there, and denied ours, for the 3 s until it was turned away.
- **By a test that crawled:** a client with no room waited 3 s for each new watch to be refused.
- **By a seed that leaked:** a node that was stopped before its task had run was never freed. We found the cycle in a dump of the heap.
- **By a reviewer:** watches of an absent shard, and forwarded calls from a slow peer, held turns that healthy ones needed. And a range could wait
  for the disk under ZooKeeper's hub's lock. None of the three has a test.
