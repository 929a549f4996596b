# Scenes that raced

The first two failed once, on a machine with a load of 300.

**`a_damaged_or_incomplete_backup_is_refused_before_anything_is_written`** deletes the newest batch of points, and demands that the restore is refused. It was not.
The folder showed why. The node was killed after it had written a fifth batch, and before `points-head` named it. Without that batch the archive is just what a kill an instant sooner leaves,
and the restore rightly took the fourth point, which `backup wait` had printed. The test now removes what was written after the head, one batch at most, once it has listed and verified the archive. Every assertion is the same.

**The Go client's denied large write**, and `denied_large_write_is_unknown` likewise, demanded a plain denial at the first call. But a client gives up an attempt at a node that is quiet for 200 ms,
and the write is then rightly in doubt, though the next attempt is denied. That cause is inferred from the message. Each now makes the call again if it took that long and its outcome is unknown, up to ten times.
A build without the fix says "unknown" every time.

**The simulations' last check of upkeep** set every shard's number of replicas while an order to split was still on its way, and then demanded that number of the child too (`transactions`, seed 401, at 753d9c29).
It now waits until such orders are answered, and fails if one never is.

A second reader (a model) found the first form of all three weaker, and they now have the edits that it advised. It also read the other changes of that day:
- The tests of odd authorities, of a rate beside a delete, and `serializable.py` are as strict.
- Rights through a *relay* have lost their test on real processes, as its quota has. That test now meets a gateway, and relays serve only until format 8 is final.
- `zk_many_watches_stall_gateways_failover` was an expected failure. It passes, and only the long suite runs it, since it judges by time.
