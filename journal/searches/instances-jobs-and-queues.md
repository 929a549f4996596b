# A review of instances, jobs, queues and placement

*2027-01-08.* A model that wrote none of it read the changes from 151918b8 to about f89359d9. Every run below was on 6c36c60d, once, on 32 cores at a load of over 200.
The scenes of grants and of child shards were then repeated on 91d6ee70, and passed.

This reader was also to run the recorded checks of the promises, and ran none. Its script met a stop file from an earlier run and ended in silence,
which it noticed 27 minutes later. Another took those runs over. Look for a run's first output before turning away.

## Found: a restore gave a grant to an instance's namesake

A restore takes the newest grants, and a grant names an instance only by its name.

- `staging` was dropped, and made again for bob. After a restore to a moment before that, bob read the former owner's keys.
- `later` was made after the moment, for carol. Her grant came back with no instance. `instance restore staging --to later` then let her read staging's keys,
  though a restored instance is to have no grants.

One rule excludes both: a grant on an instance comes back only if the moment's map and the newest have that name on the same shard.
[`restored_instance_rights.py`](../../testing/promises/restored_instance_rights.py) checks it, and fails at 6c36c60d. d0f9a5cf mends it.

## Tried, and held

- **Tables on child shards.** Three splits, with tables made, indexed, dropped and made again between them. Then three of five disks were lost and recovered,
  and the backup was restored on three nodes. After each, every table and index had exactly the acknowledged rows, and new tables took writes. No write was in flight at the fault.
- **`index_among_deleted_rows.py`**, which was deleted with its bug. As it stood at 151918b8 it passes: a bystander waited 0.2 s after 12 million deletions.

## Only read

| suspicion | why it does not seem to hold |
| --- | --- |
| A shared listing is stale, or skips rights | Each reader opens the node in its own view first. The key is the zxid of the children's last change, and a gap ends every connection that has the cache. |
| A read is answered early | The new queues lie before its barrier is asked for, or after it has passed. A group keeps its position when it is divided. |
| A refused write takes effect | It is refused only as it is taken out of its lane, under the lock that batches are taken under. |
| Waiting writes swap | ZooKeeper's are numbered. A table's calls in flight together never had an order. |
| A replica skips past watchers' events | It loads the copy as it does any store, which announces a gap. Its own writes in flight are told that their outcome is unknown. |
| A job's step acts on keys that changed | It gets each row anew in apply. A row that came later was indexed by its own write, and an etcd key is tested again for being hidden. |
| A grant on one instance reaches another | The permit qualifies the database's name. A tunnel needs the peers' handshake. |

Not read: failure detection and handover, the expiry leader, the standby alarm, and the donor's side of a transfer.

## What the new documents promise

- [Instances](../../docs/instances.md) share no data, sessions, revisions or rights. An unknown one is refused. A taken port stops nothing else, and balancing moves none.
- A relay keeps the client's identity, rights and budgets, no move closes a port, and a silent replica is left within three seconds.
- A backup has every instance. One that is restored alone leaps and has no grants (see above). A drop removes grants, store and log, also on a node that returns.
- [Placement](../../docs/operations.md): added nodes get work, a lopsided shard must grow by half to split again, a pinned one keeps its lead and is not split for idle nodes,
  new tables go to the lightest shards, leads move once a second at most, and a repair waits only for repairs. None of these was tested here.

## Checks that changed

| check | as strict? |
| --- | --- |
| Slack's five, now `catching_up.rs` | Yes. The floor rose from 40% to 95%, and the fault now strikes during a transfer. Their database now stores rows, so that a copy takes time. |
| Rushed ticks, now `costly_steps_go_one_at_a_time..` | Yes. A write waits behind one step, where it could behind nineteen. |
| Growth | Yes, for the new rule. No case now says directly that an evenly split shard splits again by load. |
| The operator in `disasters` | Yes. It chooses only after that one refusal, and only against a node that was paused in the same disaster. Both pinned seeds were deleted, so no test is known to reach the choice. |
| `a_buffer_drains_early..` | **No.** Its body is nearly the same, but etcd's deletions now drain a buffer at 131,072, and did at 65,536. |
| The lane's seven | **No.** The queue's own tests lack the bound on a full lane, which another reader found to be broken. A stall that outlasts its callers now drops their writes, on purpose. |
| The tables' model | It runs in the newest format in place of the second. Only the chores run in both. |
| `index_among_deleted_rows.py` | **No.** A simulated count of entries replaces it, and nothing times real tombstones. |
