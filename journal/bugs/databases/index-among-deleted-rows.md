# A new index passes millions of deleted rows in one step

It was later mended by [the jobs layer](../../decisions/replica/background-jobs.md). What follows was written before that.

## How it showed
In [the last search](../../searches/costly-inputs.md#the-last-search). A table's owner deleted rows at about 400,000 a second, and then made an index. A row need not exist to be deleted.
A bystander of the same shard waited 1.9 s after 6 million on an empty store, and up to 3.2 s on a store of 1 GB. Dropping the table held it for 1.3 s.
`index_among_deleted_rows` shows it.

## Cause
A step of a table's chores takes 500 rows, and passes every tombstone between them. It is [the etcd write's bug](write-passes-tombstones.md), whose fix covers only etcd's keys.

## Tried
That fix was given the tables' keys too, so that a buffer drains at 65,536 of their deletions. On the store of 1 GB, with an index after each 12 s of deleting:

| | the bystander's longest wait, in s |
| --- | --- |
| as it is | 1.7, 1.6, 3.2, 2.7, 2.6 |
| draining early | 1.2, 2.3, 2.3, 1.6, 2.6 |

That does not mend it, probably since a table's rows can be deleted faster than compaction drops them. It would also give every table with a busy index more and smaller files. So it is not in the code.

These were only reasoned.
- To write no tombstone for a row that was not there would pass the script, and do nothing for a table whose rows were real.
- To have the frontend wait until a trial scan is quick: the other replicas may have more tombstones, and only a new request could ask them, or have them compact.
- To hold the first step back while each replica reads ahead: any replica's tick fires it, with the shard's other timers, and none knows whether the others are ready.

## What would mend it
A step must end at the same key on every replica, and tombstones differ between them. So the step's end has to come from the log: as a bounded range of hashes, or as
a key that a proposer has looked up. Either changes what an entry does, and no such change could be begun so near the release.
