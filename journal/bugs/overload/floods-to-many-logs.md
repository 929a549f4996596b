# A flood to hundreds of bare logs held everyone up

## How it showed
It was a known limit, and a later search scaled it up. Entries of 1 or 2 MiB to 200, 600 and 1,000 logs held a bystander for 0.8 to 2.5 s,
and for over 2 s in three runs of seven. To 16 logs it was 0.4 s. Some logs were down for a while afterwards. The disk was shared with eight builds.

On starved cores (a load average of 1,400) `floods_to_many_logs` (1 MiB entries to 200 logs) held a bystander for over 10 s, three times of three, and its control for 0.8 s. In a fourth run, of 17 s,
writes were served again 2 s after the flood, and all was healthy 11 s later. e51ed8b failed too, with 3.3 s at about half that load.
Large writes to a table of 16 shards, which have a window each too, held it for 1.0 s in one run, and for 6.3 s in one at that load.

## Cause
Read, and not traced: each log has its own congestion window, of 1 MiB at least. So only the client's budget bounds what queues for the disks and links.

## Fix
Bulk also needs a share of [one window for the whole node](../../../base/host/src/node_window.rs). That is a bare log's appends, but for a lone 4 KiB, and a shard's large commands.

- The window begins at 2 MiB. It grows to 26 MiB while some wait, and shrinks while flights take over 400 ms.
- A sender's own flights do not count against it while nobody waits, so a log that is alone goes by its own window, as before.
- The client with least in flight goes next.
- A log that is down must not keep its part. When nothing was granted for 250 ms, one more share is, and its commit writes off the older flights.

A fixed window of 26 MiB was tried first. On starved cores it held the bystander for 4.7 s, against 7.3 s.

## Tests
`a_node_sends_little_at_once_to_however_many_logs_and_all_get_their_turn` (100 MiB in flight without the fix),
`commands_that_give_way_wait_while_other_shards_fill_the_nodes_window`, and the three in `node_window.rs`. All were seen to fail with every share granted at once.

The script, in turns at a load average of about 230: 2.9 and 3.7 s before, and 0.6, 0.8 and 0.8 s after. On eight cores of its own: 0.9 s before, and 0.4 s after.
It was not run again at a load of 1,400, nor was a bystander timed beside large writes to many shards.

## Cost
None was seen, in short and noisy runs on eight cores: one before, and two after.

| | before | after |
| --- | --- | --- |
| MiB/s to one log | 394 | 390, 407 |
| MiB/s to eight logs | 293 | 278, 418 |
| writes of 200 KB a second to one shard | 865 | 1,218, 739 |
| the same to 16 shards | 1,025 | 1,033, 821 |

Reasoned, and not measured: several busy logs that are over 400 ms away share a small window. Beside a log that has just gone down, a large write may wait 250 ms,
and longer if its own client has many waiting for logs that are down. No format or protocol changed.

## Attacked
- **Broken, and mended: [a stream that nobody read held the window](unread-stream-held-the-window.md).**
- Beside 96 writers of 900 KB rows to 16 shards, another client's small writes took 0.4 s at most, and its writes of 200 KB 0.8 s. None failed.
- With three of seven nodes paused, six of 16 shards were down. Writes of 200 KB to the others, through a node that had both kinds, took 0.6 s at most. None failed.
- Reading found no lost wake-up and no leaked share. A proposer that waits looks again every 50 ms.
