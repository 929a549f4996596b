Replaced in part by [lifetimes with no poll before a write](lifetimes.md). The vote and its two bounds stay.

# Time between two bounds

## The problem
[Time by a majority's poll](time-by-a-majoritys-poll.md) left three ways to lose data, and two to refuse writes with a majority up. Each came from a time that was taken on trust: an old poll's, or a guess among clocks that disagreed.

## The rule
A command bears the bounds that a majority's clocks gave after it was made. Lives begin at the latest, and end by the earliest. The idea is that of Spanner's TrueTime.

- The log's time is the earliest, as before. From format 5 an entry also has the latest, if that is over 5 ms later.
- Only wall clocks vote. In doubt a replica polls eight times a second, and counts on from poll to poll, a sixteenth slow. So one slow clock does not stop expiry.
- While a backup runs, every replica polls once a round, and in doubt puts its count in the log. The doubt counts as the backup's delay.
- The shard lists the spells in which the bounds were over a second apart. The backup notes them, and `--at` refuses their moments.
- Once a majority has answered, a poll waits for the others no longer than the majority's clocks are apart. It was 200 ms, which each write would now pay.

## Options
| option | why not |
| --- | --- |
| poll for each write only while a backup runs, or its node has a TTL | A node that was frozen does not know either. |
| poll beside the append | The entry is in the log by the time the poll shows it to be backdated. |
| a stamp in the log with each of the backup's heads | It leaves an error of one `--ship-every`, and an idle shard would write. |
| reject in `apply` a stamp far behind the log's time | A quiet log's time is as old as the stamp, and a slow log would reject sound writes. |
| catch up gradually after a spell of doubt | The shard would be behind for many times the error. |

## Wrong guesses
Replicas at first also vouched for times that they had counted on by their steady clocks. That [lost data in two ways](../../bugs/replica/counted-times-vouched-for-wrong-clocks.md), and is deleted.

The first version stored the latest time plus the time to live, and no more. Seeds 2 and 25 of `tables` failed: a clock that was hours ahead made rows of seconds last for hours.
So a life that began in doubt is now looked at again. As soon as a poll is sure again, an entry says so, and the life counts from there if that is sooner.
To count from the tick that looked at it doubled the life, and failed seed 4 of `rows_last_their_true_time_whatever_a_minority_of_clocks_does`.
A row is first looked at when it could first be due, since until then a later write could name the same time.

We first thought that the backup needed no change. But without the vote's guess, a node that starts with a slow clock stamps a quiet shard's old time again.
That would have brought [a mended bug](../../bugs/replica/slow-clock-backdated-writes.md) back, so those moments are now refused.

## Cost
A round trip before each batch of writes. Five nodes and the load shared four busy cores, with their data in memory, in one run each:

| load | median write, before and after | servers' cores, before and after |
| --- | --- | --- |
| 500 writes a second | 0.9 and 1.5 ms | 0.69 and 0.66 |
| 20,000 operations, 89% of them reads | 4.0 and 4.4 ms | 0.80 and 0.86 |
| 20,000 writes | 5.1 and 7.2 ms | 0.78 and 1.00 |

While some servers are silent, one whose clock is ahead lengthens each new life by its error. Once the others return, such a life counts from then. A database of your own must cut its deadlines back itself. A slow clock delays expiry by as long as the shard had been quiet.
Before format 5, commands that start a life, and all changes of a node's data, are refused in doubt.

## What is left
Ticks and layers' own entries still used a poll for half a second, so a short leap of both of a node's clocks went unseen. That was [mended later](time-as-the-clocks-showed-it.md).
