# Lifetimes with no poll before a write

## The problem
In format 7 [every batch of writes waited](time-between-two-bounds.md) for a majority's clocks. Only two things needed that: backups, which restored to a time, and lifetimes.
Restore points take the first away. Besides:

- "A lifetime that began while the clocks disagreed is cut back later" was written three times, in tables, the namespace and etcd's tokens. An outsider had to write a fourth.
- In a log that was ahead of the clocks, each node counted on by itself. One node's count could end another's rows early: `another_nodes_count_ends_no_row_early_after_a_restart`. Three patches had not closed that.

## The rules
**A lifetime counts from the latest bound of a poll that began after its command was made. It ends by an earliest bound.** An old earliest bound is harmless, so any entry may bear one.

1. **Each entry bears its node's last reading**: both bounds, and the position that the node had applied when the poll began. A node that writes polls each 100 ms, beside its writes.
2. **A later entry dates an earlier one.** The layer keeps up to 32 spans of the log's time, each with how much later its entries may have been made. Timers, feeds, rows and tokens all ask that one list.
   If no write brings a reading, the leader sends one, ten times a second at most.
3. **A row with a TTL still needs its own poll**, since it shows its end to clients and to exports. It waits outside the batch.
4. **A log that is ahead has one lead**, a line from a wall time and a log time with a slope of 15/16. It shrinks with no entry. To draw it takes a pause, and then a poll that began after the pause.

## The model
`testing/models/src/lifetimes.rs` has three scenes, and each of its seven weakenings is caught. It checks that the log's time since a lifetime's start never exceeds the true time since, which covers a TTL of any length.

The design's first model had one TTL of two steps, and a lead that was set in one entry. Two things were changed on paper before this one was written:

- That entry was void if any lifetime had begun since its poll. Under a stream of writes with TTLs it would never land, and expiry would stall for the whole error. A pause always lands, and needs no proof.
- It left a forward step of the clocks to "a node that sees it". Take clocks that all boot in 2000 and are then set right. The lead is 27 years, and the step would move the time by 25 of them, and delete every row with a TTL.
  So under a lead each node checks each poll against its steady clock, and one that cannot, as after a restart, asks for a pause. That costs the quiet time since the last entry, and ends nothing early.

The weakening `PauseForgetsEntries` was not caught at first. It takes a replica that lags, whose poll is late and yet cannot end the pause. The model had none.

## Options
| option | why not |
| --- | --- |
| stamp the last poll plus the steady clock's time since | A steady clock that leaps would end lifetimes early. That was [a bug](../../bugs/replica/counted-times-vouched-for-wrong-clocks.md) before. |
| let each feed and each timer keep its own date | Each dating entry would rewrite all timers set since the last, and feeds, rows and tokens would each need their own code again. |
| keep only the last date | A lifetime is looked at when it could first be due. By then the last date is the present, which doubles it. |
| no lead: keep deadlines in the wall clocks' time | Every pause that counts from `txn.now()` would stall for the error, as would rows from format 7 in a log that is ahead. |
| move the rows' index of expiry into the layer's keyspace | It must split, and go with a dropped table. It stays in the table's keys, in the same bytes, and the layer has the code: `Expiries`. No migration is needed. |
| let plain writes pass their own client's TTL writes | One client's commands of one kind keep their order, as documented. |

## Wrong guesses
- The leader first waited 100 ms for a write to bring a date. A TTL node of 1 s then lasted 1.11 s, and failed `a_ttl_counts_from_the_last_write`. It now waits 10 ms, unless it has just sent one.
- A date can be nearer than a second to a row's own time. The simulation of tables holds a row that is cut back to that second, and failed. Rows keep it.
- A node that restarted beside a slow clock began to count on only at its next poll, 125 ms later. The poll before each write had hidden that.
- The sessions layer ordered its sessions by the log's time, and a new one by when it was issued. With stale stamps, a flood of new sessions pushed out one in use. A use now counts as no earlier than the last issue.
- A compaction of the key-value store gave watchers a second from `txn.now()`, which could have been none. It now asks for `Timer::After`.

## What it gains, by itself
One program ran with the poll before every write forced on, and without it, by turns. The referee sent puts of 600 B to five nodes for 8 s, with Zipf 0.99 and the data in memory, and checked every answer.
The build was lightly optimised (`opt-level=1`) and shared eight cores of a crowded machine, so trust only the differences.

| puts a second | | median write in ms | p99 in ms | servers' cores |
| --- | --- | --- | --- | --- |
| 500 | with the poll | 3.7, 4.4, 3.1, 3.0 | 8.6, 14.9, 7.6, 7.6 | 0.90, 0.79, 0.96, 1.02 |
| | without | 2.7, 2.5, 1.3, 1.3 | 7.7, 8.6, 6.3, 6.7 | 0.88, 0.89, 1.16, 1.11 |
| 4,000 | with the poll | 4.2, 4.3, 4.0, 4.2 | 11.3, 10.6, 10.0, 10.0 | 1.10, 1.03, 1.05, 1.01 |
| | without | 3.8, 3.8, 3.7, 3.7 | 9.0, 9.8, 8.4, 9.1 | 0.98, 0.96, 0.97, 1.01 |

The median fell in all eight pairs: by 1.0 to 1.9 ms at 500 a second, and by 0.3 to 0.5 ms at 4,000. On loopback a round trip is short, so servers in different zones should gain more. That was not measured.
At 500 a second the servers took more CPU in three pairs of four, probably since quicker writes share fewer rounds.

## What is worse
- `mtime` and the times in a feed may be a second behind.
- A TTL node, a container's grace and a feed's change last longer: by 10 to 100 ms as a rule, by 0.6 s if the leader is away, and by about a second once their spans have been joined.
- A lone write that starts such a lifetime takes a second entry, and each such timer is looked at twice.
- While a backup has no restore point, a row with a TTL may wait for two polls.
