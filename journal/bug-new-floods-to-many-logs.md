# A flood to hundreds of bare logs holds everyone up (open)

## How it showed
It was a known limit, and the second session's search scaled it up. Entries of 1 or 2 MiB to 200, 600 and 1,000 logs held a bystander for 0.8 to 2.5 s,
and for over 2 s in three runs of seven. To 16 logs it was 0.4 s. Some logs were down for a while afterwards. The disk was shared with eight builds.

On starved cores (a load average of 1,400) the script below held a bystander for over 10 s, three times of three, and its control for 0.8 s. In a fourth run, of 17 s,
writes were served again 2 s after the flood, and all was healthy 11 s later. e51ed8b failed too, with 3.3 s at about half that load.
Large writes to a table of 16 shards, which have a window each too, held it for 1.0 s in one run, and for 6.3 s in one at that load.

## Cause
Read, and not traced: each log has its own congestion window, of 1 MiB at least. So only the client's budget bounds what queues for the disks and links.

## Why it is left
There was no time to build and measure a cure. One window for all of a node's logs would do, but a log that is down must not keep its part of it, or it would stop the
others. So a flight should count there for only a second or so.

## Test
`testing/defects/floods_to_many_logs.py`, which is expected to fail. It depends on the disk, and may pass on a fast one.
