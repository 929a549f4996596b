# E2: the longest writes and multis were rejected as too much work

## How it showed
`write_of_10000_with_index`: 10,000 tiny rows were rejected on a table with two indexes, against promise T16. A ZooKeeper multi of over
some 6,000 creations got `BadArguments`, though ZooKeeper serves it, as 8a05cc4 did.

## Cause
One limit for every command, which was set for those that are small and do much. These are large, and do a little for each of many parts.

## Fix
From the second format on, a database may give each part of a command an allowance of its own, with `Txn::begin_part`: a table each row and
its index entries, and the namespace each step. What a part leaves unused is gone, so cheap parts buy nothing for a costly one. All parts together get ten
times the old limit at most. That holds only in a costly entry, of which a shard takes one at a time.

With that alone, three clients that kept sending the heaviest such write (16 indexes, 100,000 columns) held a bystander up for 4.2 s. So after
a costly entry that took over 100 ms, *every* node now rests for twice the excess before it sends another. The bystander then waited 1.1 s,
and 1.8 s in a second run, on eight cores that were set aside. **That is close to the 2 s allowed.** All had three nodes, on a machine whose load
average was over 200. Writes of 1,200 rows held it up for 0.2 s before any of this.

## Tests
`a_write_of_ten_thousand_rows_is_taken_with_any_number_of_indexes_from_the_second_format_on` and
`a_multi_of_as_many_plain_steps_as_fit_in_a_request_is_served`. Both failed without the allowances. The script passes.
`every_node_rests_after_a_long_costly_entry_and_small_writes_go_on_meanwhile` moves the simulated clock during apply, and failed without the rest.

## Cost
One command can hold its shard up for about ten times as long as before. Other costly commands wait for it, and for up to 1.5 s more. In that
flood 3 of 30 writes ended as "outcome unknown" after 3 s.

## Replacing large rows
A put or a delete of tens of megabytes of existing rows was still rejected on a table with an index, which had to read them all to find their entries.

From format 6, a large row has a *reverse entry* in each index, with its indexed value and its expiry. A put or a delete reads those in its place. They lie in their index's range, after all values,
so a drop, a split and a restore treat them as they do other entries. A row is large from 5 KiB and 32 times its key.

The first bound was 4 KiB or sixteen keys. A tester found a delete that had been taken, and whose second tombstones then made it too much: `reverse_entries_refuse_a_delete`. With the higher bound, to read such rows cost more than those do.
They still count among the 32 MB that a write may change, so a write that was close to that, by long indexed values, can now be over it.

One entry for all of a row's indexes would be cheaper, but is stale or gone once an index is added or dropped. A larger allowance would only move the limit, since 10,000 mutations can name 10 GB.

It costs a large row one more small entry for each index, and each write on a table that has had such a row one more lookup. Rows from before format 6 get theirs when they are next written, or when their index is built anew.

`a_write_may_replace_many_large_rows_that_an_index_has_to_read` was expected to fail. It passes in format 6, and no longer runs in the format before.
`a_write_may_delete_many_large_rows_that_were_there_before_their_index` is new, and the model's random rows now include large ones.

## Still open
A write is still rejected if it updates tens of megabytes of existing rows, or checks their versions. So may one whose index entries have very long keys.
An update rewrites its row, and no bound that keeps bystanders served allows 10 GB of that in one step. It would take storing columns apart.
`a_write_may_update_many_large_rows` shows it, and is expected to fail.

## Attacked
- **Broken: on several shards at once these writes [ended a node](../overload/long-writes-on-many-shards.md).**
- Run: six sessions sent multis of 45,000 steps on a node with a long ACL. All were rejected, and a bystander waited 0.2 s.
- Read: the allowances count only from the second format on, so entries of e51ed8b replay as they did. No ordinary entry is large enough to earn them.
