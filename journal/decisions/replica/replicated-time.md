Replaced by [a majority's poll](time-by-a-majoritys-poll.md) and [lifetimes with no poll before a write](lifetimes.md).

# Replicated time

## The problem
Apply may not read a clock, so the proposer stamps each entry, and time is the highest stamp so
far. Then one calendar that is a year ahead fires every timer at once, and leaves time standing
still for a year.

## Options
All reasoned, not measured.

| option | why not |
| --- | --- |
| each proposer's calendar | the problem above |
| only the leader's | the leader's may be the wrong one |
| steady clocks alone | they lose every outage, and the fastest one pulls time ahead for good |
| a limit on each step | it cannot tell an hour's outage from a calendar that is an hour wrong |
| each node's offset kept in the log | it needs entries on an idle shard |
| **the lower median of a majority's calendars, asked by message** | chosen |

A node counts on from that median by its steady clock, and asks again every 10 s while it proposes
anything. It also counts on from the log's own time at 15/16 speed, and stamps the later of the
two. So if all calendars step back, timers run 7% late until the calendars have caught up, and
never stall.

Restarting the count at every entry looks natural, and stops time on a busy shard: stamps are whole
milliseconds, and entries are closer together than that. A test holds us to this.

## What is left open
- A new log has no time, and a layer may propose to it before its node has heard the others. That node's
  own calendar then counts, once. If that is far ahead, time stays ahead, though timers keep their lengths.
- After a long outage of everything, commands used to get the old time until the first poll returned. We
  listed that here as a small thing, and [it was not](../../bugs/bugs-found.md#found-by-the-audit-of-backups). They now wait.
- A lone replica has nobody to ask. It trusts its calendar at the start, and then follows a step by
  a second a poll.

## Timers
A timer is one row, and the order of all timers is kept in memory. An index in the store would
double the keys, and finding its first row would wade through tombstones. Memory thus grows with
the number of timers. The leader proposes a tick 10 ms after one is due, and any replica does after
500 ms; a second tick finds nothing to fire.

**The contract had a gap.** A layer took the requests left for it as an entry came back down
through it. But a timer's command goes straight to its database, and may stop a watch in the
liveness layer, which that entry never passed. That would have halted every replica. We found it
on paper, and added `Layer::serve_asks`, which is called at the end of any entry that left requests.
It also spares liveness a header on ordinary entries.
