# One layer for background jobs

Code: `replica/layers/src/jobs`, `replica/stack/src/job_rows.rs`, and `replica/layers/src/time`.

## The problem
Seven kinds of work went in steps: the end of a session, the end of a lease, etcd's compaction, its large deletions, an import's end, building an index, and
deleting a dropped index or table. Each set its own timer for its next step. Three open bugs came of that.
- [A step passed any number of tombstones](../../bugs/databases/index-among-deleted-rows.md), which no meter can count, since replicas differ in them.
- [Steps waited behind crowds of timers](../../bugs/replica/timers-share-one-queue.md).
- [A large deletion had to pass every key that writers added](../../bugs/databases/deletion-outrun-by-writers.md), for which the time layer had grown `Timer::Rush`.

## Where a step ends
Only the last was built. The others were reasoned.

| option | |
| --- | --- |
| count tombstones in the meter | replicas would stop at different keys |
| a fixed range of hashes for each step | one partition may have all the rows, and etcd's keys have no hash |
| the leader looks ahead, and logs the step's last key | bounds the leader's work; a follower that has compacted less still passes more |
| **the leader looks ahead, and logs the keys themselves** | each replica does at most 1,000 lookups, and opens no range |

It rests on one rule: a job need visit only the rows that are there from its start until their turn. A new index follows writes from its first moment,
nothing is added to what was dropped, and a deletion hides only older versions. The price is that the keys go through the log, and that lookups cost more than a scan.

A database may also say which rows its job wants. That is asked by the leader, outside apply, so etcd's new keys cost a deletion nothing in the log.

A step names the version of the job's row that it was made for, so one from a former leader is void. One that is 16 million entries old is void too. That was
found by thought: a step that crossed a recovery's gap might omit a row whose deletion was then lost.

## Fairness
The leader chooses whose step is next, and the entry says so. So turns need no replicated state, and can change without a new format. One step is in flight, and the
leader then rests twice as long as it took to apply. Work that never meets tombstones keeps its cursor in its command, as `Job::Next`, and so has one code for all formats.

## Timers
Timers have no client in the log, so they cannot take turns by client. Each database now has its own turn in a tick. Within one, a backlog that is 100 ms late is
also served from its newest end, as in adaptive LIFO. A timer that is due in the very midst of its own database's crowd still waits, which is stated as a limit.

## Figures
One run each of c5f4e40a, on a busy machine. After 3, 6, 9 and 12 million deletions, a new index had a bystander wait 0.2, 0.3, 0.3 and 0.1 s, where it had been 2 to 3 s. That build's
store also skips runs of tombstones, so this is not the layer's gain alone. A large etcd deletion among writers reached its watchers in 0.2 s.

The rests have a price: by arithmetic, the end of a huge session takes nearly twice as long. A million ephemeral nodes were still going after 50 s, while a bystander waited 0.2 s at most.
With rests of 5 ms, and none before a first step, a reader saw two steps go by between its reads. So they are 10 ms at least, as the timers' were.

## What could not be deleted
Old entries must replay as they did. So the ranged steps of an index, of a sweep and of a large deletion stay, for formats before the third. In the third they only hand their
cursor to a job, which is how work that was under way ends. The sweeps of a split and of fencing locks are layers' own entries, and were not moved. Rows still expire
by a table's timer, which ranges. No limit was put on the length of keys.

## A wrong guess
The layer was first to turn a job into a timer by itself, in old formats. But requests are served at the end of an entry, outside the rolling digest, and an old build
writes that timer inside it. The two would have seemed to diverge. So `Job::ask_for_next` chooses at the moment of asking.
