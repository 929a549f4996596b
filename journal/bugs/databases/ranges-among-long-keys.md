# Ranges among long keys halt the home shard (mended in part)

## How it showed
By reading [the fix of C11](c11-long-keys.md), and then on real processes. One client wrote etcd keys of 32 KB, in threes that differ only in their last byte, and wrote each twice.
Then it sent one Txn of a put and 7,800 ranges at a past revision, with short keys. The replicas stopped, and said that the command hangs. They went on by themselves once it was done, and agreed.
Many small Txns did the same. So did a ZooKeeper multi that checks 30,000 nodes among long paths: the node hung up on its client.

How long a bystander waited, on one node, on four cores of a busy machine, with the data in memory. Most cells are one run.

| `store_memory_mib` | keys written | then | e51ed8b | before the fix | now |
| --- | --- | --- | --- | --- | --- |
| 64 | 0.2 GB | one Txn of 7,800 ranges | 0.7 s | 14 to 19 s | 0.4 to 1.2 s |
| 64 | 0.2 GB | 130 Txns of 60 | 0.6 s | 42 s, with reading ahead alone | 4.1 s |
| 64 | 0.1 GB | that multi | 0.2 s | not measured | 0.6 to 0.8 s |
| 2048, the default | 2.5 GB | one Txn of 7,800 ranges | 1.2 s | 28 s | 3.2 s |
| 2048 | 2.5 GB | 130 Txns of 60 | 1.3 s | not measured | 4.2 s |

## Cause
e51ed8b kept each file's index in memory. Now it is in the cache, in parts, with a list that has a key for each part. Such keys cannot be shortened there, so with parts of 128 KiB a list took megabytes.
Once the lists did not fit in the cache, or in one of its eight shards, each range read them anew. A profile has the apply thread in `pread` and in checksums, and it read 17 MB for each range, where e51ed8b read 70 KB.
The meter cannot count that, since every replica must stop a command at the same place, whatever its cache holds.

## Fix
A store *has long keys* if its index is over 4 MiB, and the keys in its lists are over 1 KiB on average. Only for such a store:
- New files have parts of 1 MiB, so their lists are an eighth as long. A range that misses the cache then reads about 1.3 MB.
- An etcd Txn or a multi that reads over 128 keys or ranges has them read ahead, in the order of their keys, into the player's cache of ranges. So it reads each list and part once.
  That is not metered, and changes no answer and no write. It is skipped if its apply batch has read ahead as many already.

And a shard of the cache has 16 MiB at least, so a small cache has fewer shards.

## Tests
`a_seek_among_long_keys_does_not_read_megabytes`, `a_transaction_of_thousands_of_keys_reads_them_in_order_and_does_what_it_does_elsewhere` and `a_multi_of_thousands_of_nodes_reads_them_in_order`.
Each was seen to fail without its part of the fix. The script that showed it, `ranges_among_long_keys`, passed three times of three, but [can still fail](#attacked) on a busy machine. C11's `long_keys_fill_memory` still passes, at 0.23 GB.

## Cost
In a store that has long keys, every read that misses the index or the filter reads up to 1 MiB of it, also for a short key. A large command there seeks keys that it may not need, or that a filter would have ruled out.
What is read ahead stays until the apply batch ends: by arithmetic, some hundreds of megabytes at worst. Each flush sums the properties of its store's files. No format changed.

## Attacked
By a reviewer who did not write it, on a machine that was heavily overloaded.

**The first fix made a new stall.** Rows were read ahead for commands that never came to them, and so paid nothing. Among 0.9 GB of long keys, 600 Txns each failed their first comparison, and had 132 more in the branch not taken.
They took 0.1 s before the fix, and with it a bystander waited for over 10 s. Nor did anything bound what one batch kept of them. Now a command is read ahead only if it names more ranges than its batch has read ahead,
so a batch reads less than twice what its largest command names. Those Txns then took 2.6 s, and the bystander waited 0.6 s. `a_flood_of_transactions_is_not_all_read_ahead_for_a_branch_that_none_takes` fails without that.
The cost is that of many such commands in a batch, most seek by themselves. With 39 Txns of 200 ranges the bystander waited 3.1 s either way, in one run of each. Another reviewer only read that mend, and found nothing: a range that is not read ahead is read when its command comes to it.
A third ran it on 6a16fc57, once each. The 600 Txns held a bystander for 0.3 s. Two Txns of 7,800 ranges at once held a bystander for 0.8 s. A client can make use of that cost, though. After two Txns that name 4,500 keys and need none, one of 4,000 ranges
was answered in 2.2 s, and the bystander waited 1.5 s. Alone it took 0.3 s. That is no worse than [the many small Txns](#what-is-left).

No divergence was found. `replicas_agree_on_random_transactions_though_only_some_read_ahead` has Txns at once, some of them too much work, with deletions of ranges, compactions and a replica that is cut off and trimmed past.
It fails if reading ahead skips a row. It compares stores, and neither replies nor the meters. The namespace's part, and the choice of index parts, were only read.

The script had been folded into `many_txns_among_long_keys`, with the same workload, but under a switch that CI never set. It is back as it was, so CI runs it. CI does not fail for such scripts: only the tests above guard the fix.
**It failed in three of eight runs**, with waits of 2.1 to 3.7 s, where the others had 0.5 to 1.8 s. That was so both before and after the change above. Without any fix it waited for over 10 s.
A test that counted the bytes which the node read was tried, and varied too much to be kept. In it the node sometimes failed that Txn for many seconds just after the long keys were written.

That is this same stall, on starved cores. With a fifth of a core, in two runs of two, the Txn was in apply for over 5 s, so the replica said that it hangs, and refused all calls until it was done.
In the run that went on, the seventh retry was answered, 21 s after the first try began. With keys that differ early it was answered at the first try, after 4.5 s.

## A multi's deletions
A deletion moves its parent's last child into the slot that it frees, and so reads a node that its path does not name. Among 0.2 GB of long paths, with `store_memory_mib=64`, one multi
deleted 25,000 nodes with short paths. A bystander waited 6.1 to 9.0 s in five runs, and each time the node hung up on the client. A multi that only checked them held it for 0.6 s, in one.

Once the nodes that a multi names have been read ahead, so are their parents' last slots, and then the nodes in those. **That mends it only in part.**
The bystander then waited 1.2 to 5.9 s in seven runs, on a very busy machine, against 0.6 to 1.6 s with paths that differ early. A profile has nearly all of that in the ordered seeks themselves,
which copy and check the long keys of the index. `deletions_among_long_paths` is expected to fail, though it may pass on an idle machine.
`a_multi_of_thousands_of_deletions_reads_the_nodes_that_it_moves_in_order` was seen to fail without it.
Those two steps are not metered, and change no answer and no write. By arithmetic they take some hundreds of megabytes more at worst.

### Attacked
Three real processes, of this build and of 6a16fc57, took 24 multis of up to 8,000 deletions and creations among 0.2 GB of long paths. Three were too much work, and six failed part of the way.
Every node's listings were right after each, and the stores' digests agreed.

**It had opened a way to halt a replica.** A multi that deleted one absent node 45,000 times failed at its first step, but had the parent's 45,000 children read first.
That took 1.6 to 3.1 s and 0.1 GB each time, where 6a16fc57 took 0.1 s, and it needed no right on the parent. Now a deletion counts only if its node is there, and only once.
`a_multi_that_names_one_node_over_and_over_has_no_others_read` was seen to fail without that.
A multi that names so many real nodes, and then fails, still has three rows read for each, where it had one. The deletion of a node whose own row was too large to read ahead is no longer helped.
Another reviewer read that mend, and found no fault: it only narrows what is read ahead.

## What is left
[A limit on keys](../../decisions/databases/a-limit-on-keys.md) came later.

`many_txns_among_long_keys` is expected to fail: its bystander waited 2.5 s. A seek among such keys costs three to seven times what it did on e51ed8b, and each small command seeks by itself.
One Txn took 3.2 s in the larger store. With about eight times as many such keys as it took before, the lists will again outgrow the cache, and then many small Txns will halt the shard for as long as they did. That was not run.
Some rows of a multi are still not read ahead, and that was not run: moved nodes with names or rows of over a kilobyte or so, those of a parent with a long ACL,
the owners of TTL nodes, and the paths of sequential ones.

- Larger blocks of rows as well, of 64 to 256 KiB, were tried. The best left 2 s for 7,800 seeks, and would slow every cold read of that store.
- To pin the lists, or to hold them all for one command, would take memory in step with the keys again. That is C11, which ended the nodes and kept them down, and so was worse.
- Smaller files have shorter lists, but RocksDB keeps two keys of each file in memory, which is the same.
- To allow fewer ranges or shorter keys would refuse requests that work today.
- To keep long keys apart from the others, under their starts, would remove the cause. That is a new format of the store, which older builds could not take in a snapshot.
