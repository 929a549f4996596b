# Global indexes

## The problem
A query by value asked every shard: 1,557 µs of the servers' CPU on 16 shards, against 55 to 98 for a get. The manual advised a key of your own, and after ten kills of a client,
60 of 2,713 services were missing from such a key and 46 were under a wrong owner. Nothing kept a value unique.

## The choice
**The row's shard refuses any write that changes an indexed value, unless it comes with a plan for just that change. The frontend sends such a write in one transaction with the edits of its entries.**

The frontend foresees the change by a read, as Calvin's reconnaissance does. Only the check in `apply` decides, so a wrong forecast costs a second try and never an entry. An old client,
an import and a node with an old map all meet that check.

| option | why not |
| --- | --- |
| a helper in the clients | Any other client goes around it. |
| entries as hints: add, write the row, delete later | To free an orphan, or to take over a claim, the row's shard must first be fenced. That is the transaction layer's floor, written again. Two rows could not swap values. |
| a copy of the row in each entry | A look-up would be one read. But every write would be a transaction, and the copy could not have the row's version, which is given out after its entries are prepared. |
| a second table | Its drop, its rights and its restore would each have to be tied to the first's. Entries are a key space of the same dataset, so splits, moves and backups needed nothing. |
| a plan that names the rows' versions | A row with a busy counter could never change its indexed value. The plan names the moves instead. |
| the coordinator derives the parts | It would need a ninth method of `Database`. The layer is untouched. The serving path gained `in_place_of`, since a retry may have other parts than its first try, or none. |

These were reasoned, and not built.

## Details that took thought
- **A hold is on a place, and takes about 75 transactions a second.** With one place for each value, `state=running` would have been that slow. So a value's entries are spread over 65,536 adjacent hashes, by the row's address.
  A look-up reads that range, and waits for the intents in it. A split may fall inside it.
- **A duplicate is answered by a transaction too.** It holds the claim as it was read, and the first part then checks its plan and fails. A rejection by the entry's own part could have been for a value that the row would no longer get.
  And since the session keeps that answer, a client can report a duplicate even after a try that got none.
- **A duplicate has no code of its own.** The released clients take an unknown code for an unknown outcome, and would retry until their deadline.
- **A first try guesses the claims**: the old value is this row's, and the new one is free. That saves a read, and costs a duplicate two more commits.
- **Values are kept as 128 bits of SHA-256**, so they have no limit, and the build has one obstacle fewer.
- **There is no special case for an empty table.** To refuse a table with rows, all shards would have to agree that it has none, which is as much protocol as a build.
- **A loss is mended by building anew under another ID.** One pass over the rows does that, and the old entries go whole. A whole restore must not set it off, so `on_loss` is told whether its shard is behind others.
- **A page's token is made from a row that the page has**, so it names no row that the caller may not read.

## What the model found
[The model](../../../testing/models/src/global_index/mod.rs) has two rows, two values, stale plans, the builder, expiry, a split, a drop and a loss. Each of 15 weakenings breaks it. My first design broke it twice, both times in a drop,
which I had thought too simple to go wrong:

1. A row's shard had dropped the index, and took a write with no entry, while the value's shard still answered look-ups. A drop now has two steps: all shards stop answering, and then all stop keeping.
2. Between those two, a shard still had a claim whose row had changed unseen, and refused a value that nobody had. Once a shard has heard of a drop, every value there is free.

Writing it also showed that a shard can lose an index whole, hear of it again as new, and build its own rows while the other shards' entries on it are gone. So a definition names the last loss that it follows.

The model missed one case, since its transactions are one step. If the first part is in another table, a loss there can tear a change of an index whose own shards have lost nothing. I found it by reading.
To rebuild every index after any loss would stop all unique inserts in a large cluster. So the half that is done leaves a note, and only tables with that note are rebuilt for another's loss.

## What was checked
- The simulation `global-indexes` calls the real frontend under faults and splits, while indexes are built and dropped. At its end it compares look-ups, and the count of stored entries, with the rows.
- An independent check found no wrong row. It found that quotas counted each step of a look-up or an indexed write again, and that a retry after a drop got the entries' results too. Both are mended.
- [A script](../../../testing/promises/global_indexes.py) does the same on processes, restores four points, and takes one shard back. That left two duplicates, which the build named.

## Figures
Five nodes with 16 shards, and [the client](../../../clients/rust/examples/look_ups.rs), on 10 or 12 cores of a machine that was busy with other work. Rows have 500 bytes, and are in memory.
`scripts/benchmark look_ups` runs it. CPU is that of all nodes, for each call, in three runs in turn. Trust only the ratios.

| | a get | a unique look-up | ratio |
| --- | --- | --- | --- |
| 30,000 a second | 35, 31, 48 µs | 36, 47, 55 µs | 1.0 to 1.5 |
| a flood, with 8,192 in flight | 4.2, 4.2, 4.2 µs | 16.7, 17.7, 17.1 µs | 4.1 |

**The goal was 3 gets, which that flood missed.** The first row flatters: most of that is what the nodes spend however few calls come, and the client fell behind on look-ups, which made their batches larger.

A build on 100,000 rows added 3,800 to 5,700 a second, beside gets and indexed writes, none of which failed. Their medians rose to 18 to 32 ms and 58 to 110 ms, so a build is not gentle on nodes that are short of cores.
A put that moves nothing costs up to a quarter more than with no index. What a table without an index pays was not measured: it is a few branches in each call, and one timer a second on each node.

## Making a look-up cheaper
I had blamed the second reads' barriers, which scatter over all shards a few at a time. They were the smallest of three causes. No function had over 6% of the profile, and the allocator had 12%.
These are floods on 20,000 rows and 12 cores of a busy machine, three for each build in turn. 5fce2913 has the switches.

| change | a look-up, µs | in gets |
| --- | --- | --- |
| as it was | 16.7, 15.5, 15.1 | 4.1 |
| the second read shares any barrier of its stream that began after its call came | 14.8, 14.5, 15.7 | 3.7 |
| the claim is prefetched and read where it lies, and the table's features are decoded only when they change | 13.0, 11.7, 12.8 | 3.0 |
| the same, on a busier machine | 13.4, 14.0, 14.9 | 3.1 |
| a look-up of one value that is like the turn's last is neither decoded nor checked again, which saves 7 allocations of 11 | 12.2, 12.2, 12.2 | 2.6 |

On 32 quiet cores, with 50,000 rows, nine floods of 882d1703 took 9.7 to 10.7 µs a look-up and 3.5 to 3.7 a get, which is 2.8 to 2.9 gets.

With a shared barrier the row may be read from an earlier state than its claim. That is still within the call, and the row counts only if it has the value, so no other row had it then.

**To read the claim with no barrier, as a hint, was not built.** It would save a round trip. But once one shard has heard of a drop every value there is free, and the row's shard may not know, so the hint could give one row of two.

## What is left
- **Times to live.** Expiry happens in `apply`, which cannot start a transaction. The likeliest design has it note such a row as overdue, and the builder delete it by a planned write. That needs a cursor past the deleted notes,
  and must hand the notes back when the last index is dropped.
- A build takes one transaction for each row, and stops at its shard's first obstacle, so many duplicates are named one at a time.
- A loss rebuilds all of an index, however little was lost, and a unique one takes no new value meanwhile.
- Ranges of values, and look-ups inside a transaction.
